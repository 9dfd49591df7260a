// The buttons that move through the pages of a list.

import {createButton, createElement} from './dom.js';

/**
 * A list with one page has no buttons. On the first and the last page, one button remains, and takes over the other's focus.
 * @param {string[]} cursors those of the second page through the one that is shown
 * @param {?string} next the cursor of the following page
 * @param {(cursors: string[]) => void} showPage
 */
export function createPager(cursors, next, showPage) {
  const buttons = [
    ...(cursors.length === 0 ? [] : [createButton('Previous page', () => showPage(cursors.slice(0, -1)))]),
    ...(next === null ? [] : [createButton('Next page', () => showPage([...cursors, next]))]),
  ];
  for (const button of buttons) {
    button.dataset.key = button.textContent ?? '';
  }
  const pager = createElement('div', 'fields pager', ...buttons);
  pager.dataset.key = 'pager';
  return pager;
}

/**
 * Returns the scrolling container of a page's `table`. Each page has its own, so that it starts at the top.
 * @param {string[]} cursors @param {HTMLElement} table
 */
export function createPageContainer(cursors, table) {
  const container = createElement('div', 'scroll page', table);
  container.dataset.key = `page ${cursors.length}`;
  return container;
}
