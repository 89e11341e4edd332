# A plain planner

## What a no says
