// Compensations, and the external actions that are not done.

import {ApiError, describeError, sendRequest} from './api.js';
import {MAX_ROW_COUNT, createBadge, createButton, createElement, createTable, formatNumber, formatTime} from './dom.js';
import {formatItem, formatItemQuantity, loadLabels} from './labels.js';
import {setContent} from './patch.js';

/** @typedef {import('./api.js').Compensation} Compensation */
/** @typedef {import('./api.js').ExternalAction} ExternalAction */

const MAX_COMPENSATION_COUNT = 100;
const MAX_LABEL_AGE_MS = 10_000;

/**
 * Newest first.
 * @type {Compensation[]}
 */
let compensations = [];
let compensationCursor = '0';
let verifiedShardIndex = 0;

/**
 * The action that the operator retried last, while it is pending.
 * @type {?number}
 */
let changedActionId = null;

/** @type {() => void} */
let requestRefresh;

/** @param {() => void} refresh */
export function initializeRecords(refresh) {
  requestRefresh = refresh;
}

/**
 * Returns whether a restore has lost the compensation that was read last from a shard. Each call checks the next shard.
 * @param {import('./api.js').LedgerReader} reader
 */
async function detectLostCompensation(reader) {
  const lastIds = compensationCursor.split('-').map(Number);
  const shardIndex = (verifiedShardIndex + 1) % lastIds.length;
  verifiedShardIndex = shardIndex;
  if (lastIds[shardIndex] === 0) {
    return false;
  }
  const after = lastIds.map((id, index) => (index === shardIndex ? id - 1 : Number.MAX_SAFE_INTEGER)).join('-');
  const page = await reader.read('/v1/compensations', {after, limit: '1'});
  return Number(page.cursor.split('-')[shardIndex]) !== lastIds[shardIndex];
}

/** @param {import('./api.js').LedgerReader} reader */
export async function refreshCompensations(reader) {
  if (await detectLostCompensation(reader)) {
    compensations = [];
    compensationCursor = '0';
  }
  await reader.readPages('/v1/compensations', compensationCursor, (page) => {
    compensations = [...page.compensations.reverse(), ...compensations].slice(0, MAX_COMPENSATION_COUNT);
    compensationCursor = page.cursor;
  });
  await loadLabels(
    reader,
    compensations.flatMap((compensation) => compensation.sku ?? []),
    MAX_LABEL_AGE_MS,
  );
  setContent(
    'compensation-table',
    createTable(compensations, 'No overrun has occurred.', [
      {title: 'Time (UTC)', getCell: (compensation) => formatTime(compensation.recorded_at)},
      {title: 'Item or account', getCell: describeSubject},
      {title: 'Store', getCell: (compensation) => String(compensation.store)},
      {title: 'Action', getCell: (compensation) => compensation.action.replace('_', ' ')},
      {title: 'Quantity', getCell: describeQuantity, isNumber: true},
    ]),
  );
}

/** @param {Compensation} compensation */
function describeSubject(compensation) {
  if (compensation.kind === 'gift_card') {
    return `gift card ${compensation.gift_card_id}`;
  }
  return compensation.sku ? formatItem(compensation.sku) : `account ${compensation.account}`;
}

/** @param {Compensation} compensation */
function describeQuantity({kind, sku, quantity}) {
  return sku
    ? formatItemQuantity(sku, quantity)
    : `${formatNumber(quantity)} ${kind === 'points' ? 'points' : 'minor units'}`;
}

/**
 * @param {import('./api.js').LedgerReader} reader @param {number} openCount the number of open actions
 * @param {boolean} mayChange whether the token has the scope `admin`
 */
export async function refreshActions(reader, openCount, mayChange) {
  /** @type {{external_actions: ExternalAction[]}[]} */
  const pages = await Promise.all(
    ['in_doubt', 'failed', 'pending'].map((state) =>
      reader.read('/v1/external-actions', {state, is_resolved: 'false'}),
    ),
  );
  const actions = pages.flatMap((page) => page.external_actions);
  await loadLabels(
    reader,
    actions.slice(0, MAX_ROW_COUNT).flatMap((action) => action.compensation?.sku ?? []),
    MAX_LABEL_AGE_MS,
  );
  /** @type {import('./dom.js').Column<ExternalAction>[]} */
  const columns = [
    {title: 'Id', getCell: (action) => String(action.id)},
    {title: 'State', getCell: (action) => createBadge(action.state)},
    {title: 'Time (UTC)', getCell: (action) => formatTime(action.recorded_at)},
    {title: 'Origin', getCell: describeOrigin},
    {title: 'Action', getCell: describeAction},
    {title: 'Idempotency key', getCell: (action) => createElement('code', '', action.idempotency_key)},
    {title: 'Attempts', getCell: (action) => action.attempt_count, isNumber: true},
    {title: 'Last result', getCell: (action) => action.detail},
    ...(mayChange ? [{title: 'Operator', getCell: createActionButtons}] : []),
  ];
  setContent(
    'action-table',
    ...(mayChange || actions.length === 0
      ? []
      : [createElement('p', 'note', 'Only a token with the scope admin can retry or resolve an action.')]),
    createTable(actions, 'Every external action is done or resolved.', columns, ({id}) => id, {totalCount: openCount}),
  );
  const id = changedActionId;
  const changed = id === null ? null : await reader.readOptional(`/v1/external-actions/${id}`);
  if (changed !== null && id === changedActionId) {
    showActionState(changed);
  }
}

/** @param {ExternalAction} action */
function showActionState(action) {
  changedActionId = action.state === 'pending' ? action.id : null;
  setContent('action-result', createElement('span', '', `Action ${action.id} is now ${describeState(action)}.`));
}

/** @param {ExternalAction} action */
function describeState({state, is_resolved: isResolved}) {
  return state === 'failed' && isResolved ? 'abandoned' : state.replace('_', ' ');
}

/** @param {ExternalAction} action @param {unknown} error the failure of the request to change `action` */
function describeChangeFailure({id}, error) {
  if (!(error instanceof ApiError && error.isRejection())) {
    return `Action ${id} may or may not have changed; check its row before you try again. ${describeError(error)}`;
  }
  return [409, 412].includes(error.status)
    ? `Your change was not made, because action ${id} had changed meanwhile, perhaps by another operator.`
    : `Action ${id} was not changed: ${describeError(error)}`;
}

/** @param {ExternalAction} action */
function describeAction(action) {
  return action.compensation
    ? `Notice of the compensation for ${describeSubject(action.compensation)}`
    : `Charge of ${formatNumber(action.amount ?? 0)} minor units to ${action.supplier}`;
}

/** @param {ExternalAction} action */
function describeOrigin(action) {
  const identity = action.compensation ? '' : `, till ${action.till}, sequence ${action.sequence}`;
  return `Store ${action.store}${identity}${action.reference ? `, reference ${action.reference}` : ''}`;
}

/** @param {ExternalAction} action @param {string} question */
function createDialogText(action, question) {
  return `${describeAction(action)}\n${describeOrigin(action)}\nIdempotency key ${action.idempotency_key}\n\n${question}`;
}

/** @param {ExternalAction} action */
function createActionButtons(action) {
  if (action.state === 'pending') {
    return '';
  }
  return createElement(
    'div',
    'buttons',
    createButton('Retry', () => retryAction(action)),
    createButton('Mark done', () => resolveAction(action, 'done')),
    createButton('Abandon', () => resolveAction(action, 'failed')),
  );
}

/** @param {ExternalAction} action */
function retryAction(action) {
  const warning = action.state === 'in_doubt' ? ' If the receiver has already run it, it will run twice.' : '';
  if (confirm(createDialogText(action, `Send action ${action.id} again?${warning}`))) {
    changeAction(action, 'retry', {});
  }
}

/** @param {ExternalAction} action @param {string} state */
function resolveAction(action, state) {
  const claim = state === 'done' ? 'The receiver has run' : 'The receiver has not run, and will not be sent,';
  const note = prompt(createDialogText(action, `${claim} action ${action.id}. Optional note:`));
  if (note !== null) {
    changeAction(action, 'resolve', {state, note: note || undefined});
  }
}

/** @param {ExternalAction} action @param {string} verb @param {object} body */
async function changeAction(action, verb, body) {
  try {
    const changed = await sendRequest('POST', `/v1/external-actions/${action.id}/${verb}`, body, {
      'If-Match': `"${action.revision}"`,
    });
    showActionState(changed);
  } catch (error) {
    changedActionId = null;
    setContent('action-result', createElement('span', 'error', describeChangeFailure(action, error)));
  }
  requestRefresh();
}
