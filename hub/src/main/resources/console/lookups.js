// The look-ups of an account and of an operation. They are not refreshed, so each result has its subject and its time.

import {describeError, isFullyMerged} from './api.js';
import {addSubmitListener, createBadge, createElement, createFigures, formatCurrentTime, formatRanges} from './dom.js';
import {describeOperation} from './operations.js';
import {setContent} from './patch.js';

/** @typedef {import('./api.js').LedgerReader} LedgerReader */

/**
 * The latest look-up of each panel. The response to an earlier one is dropped.
 * @type {Map<string, Promise<Node[]>>}
 */
const latestLookups = new Map();

/** @param {() => LedgerReader} getReader */
export function initializeLookups(getReader) {
  addSubmitListener('account-form', ({account}) =>
    showResult('account', `Account ${account}`, getReader(), (reader) => describeAccount(reader, account)),
  );
  addSubmitListener('operation-form', ({store, till, sequence}) =>
    showResult('operation', `Store ${store}, till ${till}, sequence ${sequence}`, getReader(), (reader) =>
      describeOperation(reader, store, till, sequence),
    ),
  );
}

/**
 * @param {string} id @param {string} subject @param {LedgerReader} reader
 * @param {(reader: LedgerReader) => Promise<Node[]>} readContent
 */
export function showResult(id, subject, reader, readContent) {
  setContent(id, createElement('h3', '', subject), createElement('p', 'note', 'Reading…'));
  replaceResult(id, subject, reader, readContent);
}

/**
 * Like `showResult`, but the earlier result stays until the new one is read, which keeps the layout and the focus.
 * @param {string} id @param {string} subject @param {LedgerReader} reader
 * @param {(reader: LedgerReader) => Promise<Node[]>} readContent
 */
export async function replaceResult(id, subject, reader, readContent) {
  const lookup = readContent(reader).catch((error) => [createElement('p', 'error', describeError(error))]);
  latestLookups.set(id, lookup);
  const content = await lookup;
  if (latestLookups.get(id) === lookup) {
    const warning = reader.isStale ? [createElement('p', 'error', 'This result may be out of date.')] : [];
    const time = createElement('p', 'note', `Read at ${formatCurrentTime()}. It is not refreshed.`);
    setContent(id, createElement('h3', '', subject), time, ...warning, ...content);
  }
}

/** @param {LedgerReader} reader @param {string} account */
async function describeAccount(reader, account) {
  // Read first, so that the balance has all operations of the other stores. Any cut-off store can redeem from its allowance.
  const unmergedStores = (await reader.listStores()).filter((store) => !isFullyMerged(store));
  const {balance, debt, held, blocked} = await reader.read(`/v1/accounts/${account}`);
  const figures = {Points: balance, 'Points owed': debt, 'Points held by stores': held};
  const ranges = formatRanges(unmergedStores.map(({store}) => store));
  const warning = `These figures lack any points that were earned or redeemed at the stores that are cut off or recovering: ${ranges}.`;
  return [
    ...(blocked ? [createElement('p', 'error', createBadge('blocked'), ' The account cannot redeem points.')] : []),
    ...(unmergedStores.length === 0 ? [] : [createElement('p', 'error', warning)]),
    createElement('dl', 'figures', ...createFigures(figures)),
  ];
}
