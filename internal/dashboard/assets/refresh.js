// Keeps a page and the warnings above it current, and says so when it cannot.

import {morph} from './morph.js';

const healthInterval = 2000;
// The dashboard answers every question about health within 8 s, so a longer silence is its own.
const healthPatience = 12000;
const patience = 70000;

// rest waits, and goes on waiting while nobody can see the page.
export async function rest(milliseconds) {
  await new Promise(done => setTimeout(done, milliseconds));
  while (document.hidden) {
    await new Promise(done => document.addEventListener('visibilitychange', done, {once: true}));
  }
}

const parse = html => new DOMParser().parseFromString(html, 'text/html');

// get throws an error that is fit to show, with the response's status if there was one.
export async function get(url, milliseconds = patience) {
  let response, text;
  try {
    response = await fetch(url, {signal: AbortSignal.timeout(milliseconds)});
    text = await response.text();
  } catch {
    throw new Error("'quarry dashboard' does not answer");
  }
  if (response.ok) return text;
  const isPage = response.headers.get('Content-Type')?.startsWith('text/html');
  throw Object.assign(new Error(isPage ? parse(text).getElementById('error').textContent : text.trim()), {status: response.status});
}

export const getPage = async (url, milliseconds) => parse(await get(url, milliseconds));

const failures = new Map(); // the latest of each poll

// poll calls update after each pause that it returns, until that is 0.
export async function poll(update, pause = 0) {
  const stale = document.getElementById('stale');
  do {
    if (pause) await rest(pause);
    try {
      pause = await update();
      failures.delete(update);
    } catch (error) {
      pause = healthInterval;
      failures.set(update, error.message);
    }
    const [failure] = failures.values();
    stale.hidden = !failure;
    stale.textContent = failure ? `This page is out of date: ${failure}` : '';
  } while (pause);
}

const main = document.querySelector('main');
const interval = () => Number(main.dataset.refresh ?? 0);

async function updateHealth() {
  const fresh = await getPage(new URL('../health', import.meta.url), healthPatience);
  for (const id of ['health', 'alerts']) morph(document.getElementById(id), fresh.getElementById(id));
  return healthInterval;
}

// A page that turns from an error or into one is loaded afresh, since its scripts differ.
async function updatePage() {
  const failed = main.hasAttribute('data-failed');
  try {
    const fresh = await getPage(location.href);
    if (failed) location.reload();
    else morph(main, fresh.querySelector('main'));
  } catch (error) {
    if (error.status === 404 || error.status === 403 && !failed) location.reload();
    else if (!failed) throw error;
    else document.getElementById('error').textContent = error.message;
  }
  return interval();
}

poll(updateHealth, healthInterval);
if (interval()) poll(updatePage, interval());
