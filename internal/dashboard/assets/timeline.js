// Loads a build's timeline, and joins the chart, the search box and the table of steps.

import {Chart, duration} from './chart.js';
import {morph} from './morph.js';
import {get, getPage, poll} from './refresh.js';

// A large timeline is much to send and to draw, so it is asked for less often.
const shortestRest = 1000;
const stepsPerMillisecondOfRest = 8;
// A search evaluates the build, so it waits for a pause in typing.
const typingPause = 250;
const phaseNames = ['queue', 'retry', 'stage', 'run', 'store', 'record'];

const element = id => document.getElementById(id);
const build = element('timeline').dataset.build;
// The address holds the search, so that it outlasts a reload.
element('find').value = new URLSearchParams(location.search).get('find') ?? '';
let timeline = {spans: [], now: 0};

const chart = new Chart(element('timeline'), {
  onChoose: step => location.assign(`${build}/step?${new URLSearchParams({step: step.id, name: step.name})}`),
  onZoom: zoomed => { element('unzoom').disabled = !zoomed; },
  onHover(step, event) {
    const tip = element('tip');
    tip.hidden = !step;
    if (!step) return;
    tip.textContent = `${step.name}\n${step.state}${step.builder ? ` on ${step.builder}` : ''}${step.lost ? '; its timings were lost' : ''}\n` +
      step.phases.map((phase, i) => `${phaseNames[i]} ${duration(phase)}`).join(' · ');
    tip.style.left = `${Math.max(Math.min(event.clientX + 14, innerWidth - 440), 0)}px`;
    tip.style.top = `${event.clientY + 14}px`;
  },
});

// prepare gives each span the edges of its phases.
function prepare({spans, path = [], now, ended}) {
  for (const span of spans) span.edges = span.phases.reduce((edges, phase) => [...edges, edges.at(-1) + phase], [span.wanted]);
  for (const i of path) spans[i].critical = true;
  return {spans: spans.sort((a, b) => a.edges[1] - b.edges[1]), now, ended};
}

function draw() {
  const sought = element('find').value.trim();
  const steps = timeline.spans.filter(step => step.name.toLowerCase().includes(sought.toLowerCase()) || step.builder === sought);
  chart.show(steps, timeline.now);
  const count = `${steps.length.toLocaleString('en')} step${steps.length === 1 ? '' : 's'}`;
  element('caption').textContent = steps.length ? `${count}. Drag to zoom, and click for a log.` : `It has waited for no ${sought && 'such '}step.`;
}

async function list() {
  const query = location.search;
  const fresh = await getPage(`${build}/listing${query}`);
  if (query === location.search) morph(element('listing'), fresh.getElementById('listing'));
}

let typing = 0;
element('unzoom').onclick = () => chart.setZoom(null);
element('find').oninput = () => {
  history.replaceState(null, '', `?${new URLSearchParams({find: element('find').value})}`);
  chart.setZoom(null);
  draw();
  clearTimeout(typing);
  typing = setTimeout(() => poll(async () => { await list(); return 0; }), typingPause);
};

poll(async () => {
  timeline = prepare(JSON.parse(await get(`${build}/timeline`)));
  draw();
  await list();
  return timeline.ended ? 0 : shortestRest + timeline.spans.length / stepsPerMillisecondOfRest;
});
