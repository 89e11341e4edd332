// The fields of the form for a new copy, and what they say in the API's terms.

import { call, get } from "./api.js";
import { chip, fill, h } from "./dom.js";
import { readDue, readSizeBytes, size } from "./units.js";

const DUES = ["asap", "15m", "1h", "6h", "24h"];
const MAX_GROUPS = 16;

export class Fields {
  dataset = h("select", { name: "dataset" });
  source = h("select", { name: "source" });
  size = h("input", { name: "size", placeholder: "20TB", autocomplete: "off" });
  to = h("input", { name: "to", placeholder: "Sites or groups, or click the map", autocomplete: "off" });
  due = h("input", { name: "due", value: "6h", autocomplete: "off" });
  #groupChips = h("div.chips");
  #dueChips = h("div.chips");
  #datasets = new Map();
  #sites;
  #onChange;

  constructor(sites, onChange) {
    this.#sites = sites.filter((site) => !site.relay);
    this.#onChange = onChange;
    this.source.append(...this.#sites.map((site) => site.name).sort().map((name) => new Option(name)));
    for (const field of [this.dataset, this.source, this.size, this.to, this.due]) field.oninput = () => this.set({});
  }

  elements() {
    return [
      h("div.field", h("label", "Dataset", this.dataset), this.#publisher()),
      h("div.pair", h("label", "From", this.source), h("label", "Size", this.size)),
      h("div.field", h("label", "To", this.to), this.#groupChips),
      h("div.field", h("label", "Due within, or at", this.due), this.#dueChips),
    ];
  }

  async loadDatasets() {
    const views = await get("datasets");
    this.#datasets = new Map(views.map((view) => [view.dataset.id, view]));
    const options = views.map(({ dataset, source }) => new Option(`${dataset.name} (${size(dataset.size_bytes)} at ${source})`, dataset.id));
    this.dataset.replaceChildren(new Option("None yet: quote from a size", ""), ...options);
  }

  /** Gives fields new values, by name, and brings the rest into line. */
  set(values) {
    for (const name of ["dataset", "source", "size", "to", "due"]) {
      if (name in values) this[name].value = [values[name]].flat().join(", ");
    }
    const chosen = this.#chosen;
    this.source.disabled = this.size.disabled = Boolean(chosen);
    if (chosen) [this.source.value, this.size.value] = [chosen.source, size(chosen.dataset.size_bytes)];
    const groups = [...new Set(this.#sites.flatMap((site) => site.groups))].sort().slice(0, MAX_GROUPS);
    fill(this.#groupChips, groups.map((group) => chip(group, this.#named.includes(group), () => this.toggle(group))));
    fill(this.#dueChips, DUES.map((due) => chip(due, due === this.due.value, () => this.set({ due }))));
    this.#onChange();
  }

  toggle(name) {
    this.set({ to: this.#named.includes(name) ? this.#named.filter((each) => each !== name) : [...this.#named, name] });
  }

  get #chosen() {
    return this.#datasets.get(this.dataset.value);
  }

  get #named() {
    return this.to.value.split(/[\s,]+/).filter(Boolean);
  }

  /** For the map. The controller expands groups itself. */
  get destinations() {
    const named = new Set(this.#named);
    const wanted = (site) => [site.name, ...site.groups].some((name) => named.has(name));
    return this.#sites.filter((site) => site.name !== this.source.value && wanted(site)).map((site) => site.name);
  }

  /** Null while something is missing. Throws if something cannot be read. */
  question() {
    if (!this.#named.length || !this.size.value || !this.due.value) return null;
    const size_bytes = this.#chosen?.dataset.size_bytes ?? readSizeBytes(this.size.value);
    const files = Math.max(1, this.#chosen?.dataset.files ?? 1);
    return { source: this.source.value, size_bytes, files, destinations: this.#named, ...readDue(this.due.value) };
  }

  submission() {
    return { dataset: this.dataset.value, destinations: this.#named, ...readDue(this.due.value) };
  }

  #publisher() {
    const place = h("input", { name: "place", placeholder: "site:/path/to/folder", ariaLabel: "Site and path" });
    const note = h("p.small", { role: "status" });
    const onclick = async () => {
      const [site, ...path] = place.value.trim().split(":");
      Object.assign(note, { className: "small faint", textContent: "Hashing…" });
      try {
        const view = await call("POST", "datasets", { body: { site, path: path.join(":") }, key: crypto.randomUUID() });
        await this.loadDatasets();
        note.textContent = "";
        this.set({ dataset: view.dataset.id });
      } catch (error) {
        Object.assign(note, { className: "small bad", textContent: error.message });
      }
    };
    const button = h("button", { type: "button", onclick }, "Publish");
    return h("details", h("summary", "Publish a new dataset"), h("div.inline", place, button), note);
  }
}
