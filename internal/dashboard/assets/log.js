// Follows a step's log. Text is only ever added, so a selection stays, and the page
// scrolls along only for a reader who has scrolled to its end.

import {get, poll} from './refresh.js';

const interval = 400;
// Text goes into blocks of whole lines, so that an addition lays out only the last.
const blockCharacters = 32 << 10;
// Past maxBlocks, those after the first keptBlocks make room.
const maxBlocks = 160;
const keptBlocks = 64;

const element = id => document.getElementById(id);
const log = element('log');
const step = new URL(element('source').href).searchParams.get('step');
let stream = '';
let offset = 0;
let again = null; // the text of a new stream, while it only repeats what is shown

function append(text) {
  while (text) {
    let last = log.lastChild?.firstChild;
    if (!last || last.length >= blockCharacters && (last.data.endsWith('\n') || last.length >= 2 * blockCharacters)) {
      last = log.appendChild(document.createElement('span')).appendChild(new Text());
    }
    const lineEnd = text.indexOf('\n', blockCharacters - last.length) + 1;
    const length = Math.min(lineEnd || text.length, 2 * blockCharacters);
    last.appendData(text.slice(0, length));
    text = text.slice(length);
  }
  if (log.children.length <= maxBlocks) return;
  while (log.children.length > maxBlocks) log.children[keptBlocks + 1].remove();
  log.children[keptBlocks].textContent = '[The middle is left out.]\n';
}

// catchUp returns the part of a new stream that is not yet shown. A stream is new after the tab was long hidden.
function catchUp(text, ended) {
  const shown = log.textContent;
  again += text;
  if (!ended && again.length < shown.length && shown.startsWith(again)) return '';
  [text, again] = [again, null];
  if (text.startsWith(shown)) return text.slice(shown.length);
  log.replaceChildren();
  return text;
}

poll(async () => {
  const tail = JSON.parse(await get(`tail?${new URLSearchParams({step, stream, from: offset})}`));
  if (tail.stream !== stream) again = '';
  ({stream, next: offset} = tail);
  const follows = scrollY > 0 && innerHeight + scrollY >= document.documentElement.scrollHeight - 40 && getSelection().isCollapsed;
  const hadText = log.hasChildNodes();
  append(again === null ? tail.text : catchUp(tail.text, tail.ended));
  if (follows && hadText) scrollTo(scrollX, document.documentElement.scrollHeight);
  element('long').hidden = !tail.long;
  element('following').textContent = tail.note || (!tail.ended ? 'following' : log.hasChildNodes() ? 'ended' : 'it printed nothing');
  return tail.ended ? 0 : interval;
});
