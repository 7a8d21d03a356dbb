// Draws steps as a waterfall, one row each. Where rows are thinner than a pixel, each line of
// pixels shows one of its steps: one that failed, or is on the critical path, or else the first.

const axisHeight = 20;
const maxHeight = 440;
const maxRowHeight = 22;
const minLabelHeight = 13;
const maxLabelLength = 60;
const minDrag = 5;

export function duration(microseconds) {
  if (microseconds === 0) return '–';
  const seconds = microseconds / 1e6;
  if (seconds < 1) return `${Number((seconds * 1000).toFixed(seconds < 0.01 ? 1 : 0))} ms`;
  if (seconds < 120) return `${Number(seconds.toFixed(seconds < 10 ? 2 : 1))} s`;
  return `${Math.floor(seconds / 60)} min ${Math.floor(seconds % 60)} s`;
}

const clamp = (value, low, high) => Math.min(Math.max(value, low), high);
const notability = step => step.state === 'failed' ? 2 : step.critical ? 1 : 0;

// abridge keeps the end of a long name, or else the part that tells it from the others.
function abridge(name, steps, length) {
  if (name.length <= length) return name;
  let differs = 0;
  for (const {name: other} of steps) {
    let shared = 0;
    while (other !== name && shared < name.length && name[shared] === other[shared]) shared++;
    differs = Math.max(differs, shared);
  }
  const tail = name.slice(-length);
  if (!steps.some(step => step.name !== name && step.name.endsWith(tail))) return `…${tail}`;
  const start = clamp(differs - Math.floor(length / 2), 0, name.length - length);
  return `${start > 0 ? '…' : ''}${name.slice(start, start + length)}…`;
}

// A Chart takes steps whose seven edges bound their phases: queue, retry, stage, run, store and record.
export class Chart {
  #canvas;
  #steps = [];
  #end = 1;
  #zoom = null; // {first, last} of the rows, {from, to} in time
  #lines = [];
  #lineHeight = 1;
  #drag = null;

  constructor(canvas, {onHover, onChoose, onZoom}) {
    this.#canvas = canvas;
    this.onZoom = onZoom;
    canvas.onpointerdown = event => {
      canvas.setPointerCapture(event.pointerId);
      this.#drag = {x: event.offsetX, y: event.offsetY, width: 0, height: 0};
    };
    canvas.onpointermove = event => {
      onHover(this.#drag ? null : this.#stepAt(event.offsetY), event);
      if (!this.#drag) return;
      Object.assign(this.#drag, {width: event.offsetX - this.#drag.x, height: event.offsetY - this.#drag.y});
      this.draw();
    };
    canvas.onpointerup = event => {
      const drag = this.#drag;
      this.#drag = null;
      if (drag && Math.hypot(drag.width, drag.height) >= minDrag) this.#zoomInto(drag);
      else if (drag && event.button === 0 && this.#stepAt(event.offsetY)) onChoose(this.#stepAt(event.offsetY));
    };
    canvas.onpointercancel = () => { this.#drag = null; };
    canvas.onpointerleave = event => onHover(null, event);
    addEventListener('resize', () => this.draw());
    matchMedia('(prefers-color-scheme: dark)').onchange = () => this.draw();
  }

  show(steps, end) {
    this.#steps = steps;
    this.#end = Math.max(end, 1);
    this.draw();
  }

  setZoom(zoom) {
    this.#zoom = zoom;
    this.onZoom(zoom !== null);
    this.draw();
  }

  get #view() { return this.#zoom ?? {first: 0, last: this.#steps.length, from: 0, to: this.#end}; }

  #stepAt(y) { return this.#lines[Math.floor((y - axisHeight) / this.#lineHeight)]; }

  // A drag along one axis leaves the other as it is.
  #zoomInto({x, y, width, height}) {
    const {first, last, from, to} = this.#view;
    const zoom = {first, last, from, to};
    const time = x => from + (to - from) * clamp(x / this.#canvas.clientWidth, 0, 1);
    const row = y => first + (last - first) * clamp((y - axisHeight) / (this.#lines.length * this.#lineHeight), 0, 1);
    if (Math.abs(width) >= minDrag) [zoom.from, zoom.to] = [time(Math.min(x, x + width)), time(Math.max(x, x + width))];
    if (Math.abs(height) >= minDrag) [zoom.first, zoom.last] = [Math.floor(row(Math.min(y, y + height))), Math.ceil(row(Math.max(y, y + height)))];
    this.setZoom(zoom.last > zoom.first && zoom.to - zoom.from >= 100 ? zoom : this.#zoom);
  }

  #chooseLines() {
    const steps = this.#steps.slice(this.#view.first, this.#view.last);
    const count = Math.min(steps.length, maxHeight);
    this.#lines = new Array(count);
    steps.forEach((step, i) => {
      const line = Math.floor(i * count / steps.length);
      if (!this.#lines[line] || notability(step) > notability(this.#lines[line])) this.#lines[line] = step;
    });
    this.#lineHeight = Math.min(Math.floor(maxHeight / Math.max(count, 1)), maxRowHeight);
  }

  draw() {
    this.#chooseLines();
    const canvas = this.#canvas;
    const width = canvas.clientWidth;
    const height = this.#lines.length && axisHeight + this.#lines.length * this.#lineHeight;
    canvas.style.height = `${height}px`;
    [canvas.width, canvas.height] = [width * devicePixelRatio, height * devicePixelRatio];
    const pen = canvas.getContext('2d');
    pen.scale(devicePixelRatio, devicePixelRatio);
    pen.font = '11px system-ui, sans-serif';
    pen.textBaseline = 'middle';
    const style = getComputedStyle(canvas);
    const ink = name => { pen.fillStyle = style.getPropertyValue(`--${name}`); };
    const {from, to} = this.#view;
    const x = time => clamp((time - from) / (to - from) * width, -2, width + 2);

    const rough = (to - from) / Math.max(width / 130, 1);
    const interval = [1, 2, 5, 10].map(m => m * 10 ** Math.floor(Math.log10(rough))).find(size => size >= rough);
    for (let time = Math.ceil(from / interval) * interval; time < to; time += interval) {
      ink('line');
      pen.fillRect(Math.round(x(time)), 0, 1, height);
      ink('dim');
      const label = interval < 1e3 ? `${time / 1e3} ms` : `${time / 1e6} s`;
      if (x(time) + 5 + pen.measureText(label).width < width) pen.fillText(label, x(time) + 5, 7);
    }

    const row = this.#lineHeight;
    const gap = row >= 4 ? Math.round(row / 5) : 0;
    this.#lines.forEach((step, line) => {
      const y = axisHeight + line * row;
      const edges = step.edges.map(x);
      ['queued', 'retrying', 'staging', ['running', 'critical', 'failed'][notability(step)], 'storing', 'recording'].forEach((phase, i) => {
        ink(phase);
        pen.fillRect(edges[i], y, Math.max(edges[i + 1] - edges[i], i === 3 && step.builder ? 1 : 0), row - gap);
      });
      if (row < minLabelHeight) return;
      const label = (step.lost ? '~ ' : '') + abridge(step.name, this.#lines, Math.min(Math.floor(width / 12), maxLabelLength));
      const room = pen.measureText(label).width + 12;
      const after = edges[6] + room < width;
      const before = edges[1] > room;
      ink(after || before ? 'text' : 'card');
      pen.fillText(label, after ? edges[6] + 6 : before ? edges[1] - room + 6 : Math.max(edges[3], 0) + 6, y + (row - gap) / 2 + 1);
    });

    if (this.#drag) {
      ink('running');
      pen.globalAlpha = 0.2;
      pen.fillRect(this.#drag.x, this.#drag.y, this.#drag.width || 1, this.#drag.height || 1);
    }
  }
}
