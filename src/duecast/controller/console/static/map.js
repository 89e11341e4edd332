// The map's state, and what the pointer does to it.

import { byId, tip } from "./dom.js";
import { curves, distanceToCurve, nearest, project } from "./geometry.js";
import { drawBackbone, drawOverlay } from "./map-drawing.js";
import { blank, BOOKED, LOAD, oncePerFrame } from "./paint.js";
import { duration, percent, rate, size } from "./units.js";

const MAX_ZOOM = 40;
const FLOW_FRAME_MS = 80;
const DRAG_PX = 4;
const FAINTEST = 0.15; // an empty link must still show
const NEAR_SHARE = 1 / 4; // of the timetable: six hours of its day

export class BackboneMap {
  #sites = [];
  #links = [];
  #booked = new Map();
  #colouring = "load";
  #focus = {};
  #pointed = null;
  #layout = null;
  #view = { zoom: 1, x: 0, y: 0 };
  #press = null;
  #canvas = byId("overlay");
  #redraw = oncePerFrame(() => this.#drawAll());
  #redrawOverlay = oncePerFrame(() => this.#drawOverlay());

  /** `onPick` gets the site that was clicked, unless the focus has a `pick` of its own. */
  constructor(onPick) {
    const canvas = this.#canvas;
    new ResizeObserver(this.#redraw).observe(canvas);
    canvas.onpointerdown = (event) => {
      canvas.setPointerCapture(event.pointerId);
      this.#press = { x: event.offsetX, y: event.offsetY, view: this.#view, dragged: false };
    };
    canvas.onpointermove = (event) => (this.#press ? this.#drag(event) : this.#hover(event));
    canvas.onpointerup = (event) => {
      if (this.#press?.dragged === false) (this.#focus.pick ?? onPick)(this.#siteAt(event));
      this.#press = null;
    };
    canvas.onpointerleave = (event) => tip(event, null);
    canvas.addEventListener("wheel", (event) => this.#wheel(event), { passive: false });
    byId("zoom-in").onclick = () => this.#zoom(1.6, 0, 0);
    byId("zoom-out").onclick = () => this.#zoom(1 / 1.6, 0, 0);
    byId("zoom-reset").onclick = () => this.#look({ zoom: 1, x: 0, y: 0 });
    for (const colouring of ["load", "booked"]) {
      byId(`by-${colouring}`).onclick = () => {
        this.#colouring = colouring;
        this.#redraw();
      };
    }
    if (!matchMedia("(prefers-reduced-motion)").matches) {
      setInterval(() => this.#focus.flowing?.length && this.#redrawOverlay(), FLOW_FRAME_MS);
    }
  }

  show(status) {
    this.#sites = status.sites;
    this.#links = bothWays(status.links);
    this.#redraw();
  }

  showTimetable({ links, percent: rows, step_s }) {
    const steps = Math.ceil(rows[0].length * NEAR_SHARE);
    const mean = (row) => row.slice(0, steps).reduce((sum, each) => sum + each) / steps / 100;
    this.#booked = new Map(links.map((ends, index) => [ends.join(" "), mean(rows[index])]));
    byId("by-booked").textContent = `Booked, next ${duration(steps * step_s)}`;
    if (this.#colouring === "booked") this.#redraw();
  }

  /** See drawOverlay. Its `kind`, "request" or "quote", dims the rest and chooses the legend. */
  focus(focus) {
    const changed = focus.kind !== this.#focus.kind;
    this.#focus = focus;
    (changed ? this.#redraw : this.#redrawOverlay)();
  }

  pointAt(link) {
    this.#pointed = link;
    this.#redrawOverlay();
  }

  #drawAll() {
    if (!this.#sites.length || !this.#canvas.clientWidth) return;
    this.#layout = project(this.#sites, this.#canvas.clientWidth, this.#canvas.clientHeight, this.#view);
    const mode = this.#focus.kind ?? this.#colouring;
    for (const item of byId("map").querySelectorAll("[data-for]")) item.hidden = !item.dataset.for.includes(mode);
    for (const each of ["load", "booked"]) byId(`by-${each}`).ariaPressed = `${each === mode}`;
    drawBackbone(blank(byId("backbone")), this.#layout, this.#links, this.#colours(mode));
    this.#drawOverlay();
  }

  #colours(mode) {
    const booked = ({ source, target }) => this.#booked.get(`${source} ${target}`) ?? 0;
    if (mode === "booked") return { ramp: BOOKED, heat: (link) => Math.max(FAINTEST, ...link.directions.map(booked)) };
    return { ramp: LOAD, heat: (link) => (mode === "load" ? link.load : 0) };
  }

  #drawOverlay() {
    if (this.#layout) drawOverlay(blank(this.#canvas), this.#layout, this.#focus, this.#pointed, performance.now() / 50);
  }

  #look(view) {
    this.#view = view;
    this.#redraw();
  }

  /** Keeps the point (x, y) from the middle where it is. */
  #zoom(wanted, x, y) {
    const old = this.#view;
    const zoom = Math.max(1, Math.min(MAX_ZOOM, old.zoom * wanted));
    const factor = zoom / old.zoom;
    this.#look({ zoom, x: x + (old.x - x) * factor, y: y + (old.y - y) * factor });
  }

  #wheel(event) {
    event.preventDefault();
    const { clientWidth, clientHeight } = this.#canvas;
    this.#zoom(Math.exp(-event.deltaY / 400), event.offsetX - clientWidth / 2, event.offsetY - clientHeight / 2);
  }

  #drag(event) {
    const press = this.#press;
    const [dx, dy] = [event.offsetX - press.x, event.offsetY - press.y];
    press.dragged ||= Math.hypot(dx, dy) > DRAG_PX;
    if (press.dragged) this.#look({ zoom: this.#view.zoom, x: press.view.x + dx, y: press.view.y + dy });
  }

  #siteAt({ offsetX, offsetY }) {
    return nearest(this.#layout?.points.values() ?? [], ({ x, y }) => Math.hypot(x - offsetX, y - offsetY), 11)?.site;
  }

  #hover(event) {
    if (!this.#layout) return;
    const site = this.#siteAt(event);
    const distance = ({ source, target }) =>
      Math.min(...curves(this.#layout, source, target).map((arc) => distanceToCurve(arc, event.offsetX, event.offsetY)));
    const link = site ? null : nearest(this.#links, distance, 5);
    this.#canvas.style.cursor = site ? "pointer" : "grab";
    tip(event, site ? describeSite(site) : link && describeLink(link));
  }
}

/** One line on the map stands for both directions, and shows the worse of them. */
export function bothWays(directions) {
  const links = new Map();
  for (const each of directions) {
    const key = each.source < each.target ? `${each.source} ${each.target}` : `${each.target} ${each.source}`;
    const link = links.get(key) ?? { source: each.source, target: each.target, load: 0, share: 1, directions: [] };
    link.load = Math.min(1, Math.max(link.load, each.load));
    link.share = Math.min(link.share, each.declared_bps / each.nominal_bps);
    link.directions.push(each);
    links.set(key, link);
  }
  return [...links.values()];
}

const describeSite = (site) => [
  `${site.name}${site.relay ? " (relay)" : ""}`,
  !site.up && "Down: its mover does not report",
  site.free_bytes !== null && `${size(site.free_bytes)} free`,
  site.groups.join(", "),
];

const describeLink = (link) => [
  `${link.source} – ${link.target}`,
  ...link.directions.map((each) => `to ${each.target}: ${percent(each.load)} of ${rate(each.declared_bps)}`),
  link.share < 1 && `Down from ${rate(link.directions[0].nominal_bps)}`,
  link.directions.some((each) => each.measured) && "The movers found the loss; nobody declared it",
  link.directions.some((each) => !each.confirmed) && "Neither end has confirmed this rate",
];
