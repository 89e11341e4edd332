// Draws the map in two layers: the backbone, which changes with each status, and over it whatever is in focus.

import { along, curves } from "./geometry.js";
import { isLand } from "./land.js";
import { COLOURS } from "./paint.js";

const LAND_DOT_PX = 6;
const MAX_LABELS = 90;
const TONES = {
  on_track: COLOURS.accent,
  at_risk: COLOURS.warn,
  will_miss: COLOURS.bad,
  complete: COLOURS.good,
  complete_late: COLOURS.bad,
  cancelled: COLOURS.faint,
};

/** `heat` gives a link's place on the `ramp`, from 0 to 1. */
export function drawBackbone(context, layout, links, { ramp, heat }) {
  if (layout.lonLat) drawLand(context, layout);
  const thickness = layout.radiusPx / 4;
  const whole = links.filter((link) => link.share >= 1).map((link) => [heat(link), link]);
  context.globalAlpha = 0.85;
  for (const [hot, link] of whole.sort(([a], [b]) => a - b)) {
    stroke(context, layout, link, ramp[Math.round(100 * hot)], thickness * (0.8 + 0.7 * hot));
  }
  context.globalAlpha = 1;
  for (const link of links.filter((each) => each.share < 1)) {
    stroke(context, layout, link, link.share ? COLOURS.warn : COLOURS.bad, 2, [5, 4]);
  }
}

function drawLand(context, layout) {
  context.fillStyle = COLOURS.land;
  const { clientWidth, clientHeight } = context.canvas;
  for (let y = 2; y < clientHeight; y += LAND_DOT_PX) {
    for (let x = 2; x < clientWidth; x += LAND_DOT_PX) {
      if (isLand(...layout.lonLat(x, y))) context.fillRect(x, y, 2, 2);
    }
  }
}

/** `focus` may have `booked`, `flowing` and `bottleneck` links, a `source`, and `destinations` by name. */
export function drawOverlay(context, layout, focus, pointed, phasePx) {
  context.lineCap = "round";
  for (const link of focus.booked ?? []) arrow(context, layout, link, COLOURS.tree, 1.2 + 1.6 * link.weight);
  context.lineDashOffset = -phasePx;
  for (const link of focus.flowing ?? []) stroke(context, layout, link, COLOURS.accent, 3, [0.1, 8]);
  for (const link of focus.bottleneck ?? []) arrow(context, layout, link, COLOURS.bad, 3);
  if (pointed) arrow(context, layout, pointed, COLOURS.text, 2.5);
  for (const point of layout.points.values()) drawSite(context, point, layout.radiusPx, focus);
  drawLabels(context, layout, focus);
}

function stroke(context, layout, link, colour, width, dashes = []) {
  context.beginPath();
  for (const { from, via, to } of curves(layout, link.source, link.target)) {
    context.moveTo(from.x, from.y);
    context.quadraticCurveTo(via.x, via.y, to.x, to.y);
  }
  Object.assign(context, { strokeStyle: colour, lineWidth: width }).setLineDash(dashes);
  context.stroke();
  context.setLineDash([]);
}

function arrow(context, layout, link, colour, width) {
  stroke(context, layout, link, colour, width);
  for (const arc of curves(layout, link.source, link.target)) {
    const [tail, head] = [along(arc, 0.55), along(arc, 0.6)];
    const angle = Math.atan2(head.y - tail.y, head.x - tail.x);
    const barb = (turn) => [head.x - 6 * Math.cos(angle + turn), head.y - 6 * Math.sin(angle + turn)];
    context.stroke(new Path2D(`M${barb(0.55)}L${head.x},${head.y}L${barb(-0.55)}`));
  }
}

function circle(context, { x, y }, radius, style, share = 1) {
  context.beginPath();
  context.arc(x, y, radius, -Math.PI / 2, (2 * share - 0.5) * Math.PI);
  Object.assign(context, style);
  if (style.fillStyle) context.fill();
  if (style.strokeStyle) context.stroke();
}

function drawSite(context, point, radius, focus) {
  const { name, up, relay } = point.site;
  const destination = focus.destinations?.get(name);
  if (destination) {
    const tone = TONES[destination.state];
    circle(context, point, radius + 3.5, { fillStyle: COLOURS.card, strokeStyle: `${tone}66`, lineWidth: 2.5 });
    circle(context, point, radius + 3.5, { strokeStyle: tone }, destination.share);
    circle(context, point, radius - 0.5, { fillStyle: tone });
  } else if (name === focus.source) {
    circle(context, point, radius + 10, { fillStyle: `${COLOURS.text}26` });
    circle(context, point, radius + 3, { fillStyle: COLOURS.text });
  } else {
    const fillStyle = relay || focus.kind ? COLOURS.faint : COLOURS.text;
    circle(context, point, relay ? 0.7 * radius : radius, { fillStyle, strokeStyle: COLOURS.card, lineWidth: radius / 3 });
  }
  if (!up) {
    circle(context, point, radius + 9, { fillStyle: `${COLOURS.bad}40` });
    circle(context, point, radius + 1.5, { fillStyle: COLOURS.bad });
  }
}

/** Names the sites that matter most first, each on whichever side has room. */
function drawLabels(context, layout, focus) {
  const { clientWidth, clientHeight } = context.canvas;
  const matters = ({ site }) => !site.up || site.name === focus.source || Boolean(focus.destinations?.has(site.name));
  const visible = [...layout.points.values()].filter(({ x, y }) => x > 0 && x < clientWidth && y > 0 && y < clientHeight);
  const named = visible.length > MAX_LABELS ? visible.filter(matters).slice(0, MAX_LABELS) : visible;
  const taken = named.map(({ x, y }) => ({ x: x - 6, y, width: 12 }));
  const clear = (box) => !taken.some((t) => Math.abs(t.y - box.y) < 11 && t.x < box.x + box.width && box.x < t.x + t.width);
  Object.assign(context, { strokeStyle: COLOURS.card, lineWidth: 3, lineJoin: "round" });
  for (const point of named.sort((a, b) => matters(b) - matters(a))) {
    const { width } = context.measureText(point.site.name);
    const gap = layout.radiusPx + (matters(point) ? 7 : 4);
    const sides = [[gap, 0], [-gap - width, 0], [-width / 2, -gap - 5], [-width / 2, gap + 5]];
    const box = sides.map(([dx, dy]) => ({ x: point.x + dx, y: point.y + dy, width })).find(clear);
    if (!box) continue;
    taken.push(box);
    context.fillStyle = !point.site.up ? COLOURS.bad : focus.kind && !matters(point) ? COLOURS.faint : COLOURS.text;
    context.strokeText(point.site.name, box.x, box.y);
    context.fillText(point.site.name, box.x, box.y);
  }
}
