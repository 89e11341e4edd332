"""The same users and the same rules, on 16 separate machines with the daemons and the cluster file of production.

No machine commands another. Each plays its own part of a programme that the seed fixes, and writes its own evidence.
"""
