openapi: 3.1.0
info:
  title: Valmere Escrow repair protocol
  version: 0.5.0
  description: |
    The steps of `escrow store salvage`, `rebuild` and `retire`, and of `escrow shard move`. They are no public API: the
    command and the nodes must be of one release, and any release may change them.
  license:
    name: Apache-2.0
    identifier: Apache-2.0
tags:
  - name: store
    description: Served by a store's nodes.
  - name: hub
    description: Served by every hub node.
  - name: standby
    description: Served by a hub node's process on its new host, until the move ends.
security:
  - bearerToken: []

paths:
  /internal/logs:
    get:
      tags: [store]
      operationId: listLogs
      summary: List this node's event logs, for `escrow store salvage`
      description: Needs no quorum.
      responses:
        '200':
          description: What this node holds.
          content:
            application/json:
              schema:
                type: object
                required: [position, preserved_logs]
                properties:
                  position: {type: integer, format: int64, description: The end of the log named `current`.}
                  preserved_logs:
                    type: array
                    description: The logs that the node has left, and that may hold operations which its group lacks.
                    items:
                      type: object
                      required: [name, cause, is_pending]
                      properties:
                        name: {type: string}
                        cause: {type: string, enum: [fork, damage, truncation]}
                        is_pending: {type: boolean, description: The node has yet to compare it with the group's log.}
                  salvaged_logs:
                    type: array
                    description: The logs that were salvaged in the last seven days, which restored hubs may need again.
                    items:
                      type: object
                      required: [name, log_id]
                      properties:
                        name: {type: string}
                        log_id: {type: string}
        default: {$ref: 'openapi.yaml#/components/responses/Problem'}
  /internal/logs/{name}:
    get:
      tags: [store]
      operationId: readLogPage
      summary: Read the first page of an event log after a position, to post it to a hub
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: after, in: query, schema: {type: integer, format: int64, minimum: 0, default: 0}}
        - $ref: '#/components/parameters/StampPositions'
      responses:
        '200':
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [log_id, page]
                properties:
                  log_id: {type: string, description: Names the log in a rebuild's `salvaged_logs`.}
                  page: {type: [string, 'null'], description: Opaque. Null after the end of the log.}
        default: {$ref: 'openapi.yaml#/components/responses/Problem'}
  /internal/logs/{name}/skus:
    get:
      tags: [store]
      operationId: readLogSkus
      summary: Read a log's catalog of one shard
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: shard, in: query, schema: {type: integer, minimum: 1, default: 1}}
        - name: after
          in: query
          description: How many items to skip.
          schema: {type: integer, minimum: 0, default: 0}
      responses:
        '200':
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [skus]
                properties:
                  skus:
                    {type: array, items: {type: string}, description: In the order of their keys. Empty after the last.}
        default: {$ref: 'openapi.yaml#/components/responses/Problem'}
  /internal/logs/{name}/doubts:
    get:
      tags: [store]
      operationId: readLogDoubts
      summary: Read the requests of which a log holds no outcome, and its damage
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - name: after
          in: query
          description: How many requests to skip.
          schema: {type: integer, minimum: 0, default: 0}
      responses:
        '200':
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [requests, damaged_parts]
                properties:
                  requests: {type: array, items: {type: string}, description: Opaque. Empty after the last.}
                  damaged_parts: {type: array, items: {type: string}}
        default: {$ref: 'openapi.yaml#/components/responses/Problem'}
  /internal/logs/{name}/settled-requests:
    post:
      tags: [store]
      operationId: findSettledRequests
      summary: Select the requests in doubt of which a log holds an outcome or a void
      description: Changes nothing.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/RequestKeys'}
      responses:
        '200':
          description: The settled requests.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/RequestKeys'}
        default: {$ref: 'openapi.yaml#/components/responses/Problem'}
  /internal/recorded-identities:
    post:
      tags: [store]
      operationId: findRecordedIdentities
      summary: Select the identities of which the store retains an outcome
      description: Changes nothing.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Identities'}
      responses:
        '200':
          description: The identities with an acceptance or a refusal.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Identities'}
        default: {$ref: 'openapi.yaml#/components/responses/Problem'}
  /internal/log-summary:
    get:
      tags: [store]
      operationId: getLogSummary
      summary: Read the state of the store's log, which an audit and a salvage compare with the hubs'
      parameters:
        - $ref: '#/components/parameters/StampPositions'
      responses:
        '200':
          description: The current state.
          content:
            application/json:
              schema:
                type: object
                required: [position, sessions, stamps]
                properties:
                  position: {type: integer, format: int64}
                  start_position: {type: integer, format: int64, description: The earliest start of a report.}
                  min_archived_position: {type: integer, format: int64, description: The earliest start of an upload.}
                  has_connected: {type: boolean}
                  is_superseded: {type: boolean, description: The store refuses every write.}
                  is_sealed: {type: boolean, description: Its log is also complete.}
                  format_version: {type: integer}
                  is_sole_branch: {type: boolean, description: Its last salvage added no operation of another log.}
                  last_operation_positions:
                    type: array
                    description: Where the earlier generations and salvages of its history end.
                    items: {type: integer, format: int64}
                  is_diverged: {type: boolean, description: The hubs have events that its log lacks.}
                  sessions:
                    type: array
                    items:
                      type: object
                      properties:
                        epoch: {type: integer, format: int64}
                        applied_directive: {type: integer, format: int64}
                        applied_directive_epoch: {type: integer, format: int64}
                  stamps:
                    type: array
                    items:
                      type: object
                      properties:
                        position: {type: integer, format: int64}
                        fingerprint: {type: integer, format: int64}
                        chain_hash: {type: integer, format: int64}
                        recorded_at_ms: {type: integer, format: int64}
        default: {$ref: 'openapi.yaml#/components/responses/Problem'}
  /internal/stores/{store}/salvage-check:
    get:
      tags: [hub]
      operationId: checkSalvage
      summary: Check that the hubs can salvage a store, before it is fenced
      description: >-
        Needs the admin token. Fails with 503 unless every shard has a leader, all three hubs run this release and have
        the store's history, that history is readable, and the backup repository accepts a write. Fails with 422 if the
        hubs' histories differ, or name an item that the ledger lacks. Changes no history and no balance.
      parameters:
        - $ref: 'openapi.yaml#/components/parameters/Store'
      responses:
        '200':
          description: The hubs can run every step of a salvage.
          content:
            application/json:
              schema:
                type: object
                required: [store]
                properties:
                  store: {type: integer}
        default: {$ref: 'openapi.yaml#/components/responses/Problem'}
  /internal/stores/{store}/retained-pages:
    get:
      tags: [hub]
      operationId: listRetainedPages
      summary: List the pages of a store that this node keeps apart from its archive
      description: Only the three nodes of the store's home shard have any.
      parameters:
        - $ref: 'openapi.yaml#/components/parameters/Store'
      responses:
        '200':
          description: The pages, in the order of their positions.
          content:
            application/json:
              schema:
                type: object
                required: [pages]
                properties:
                  pages:
                    type: array
                    items:
                      type: object
                      required: [name, last_position, is_other_branch]
                      properties:
                        name: {type: string}
                        last_position: {type: integer, format: int64}
                        is_other_branch: {type: boolean, description: Only a salvage can merge the page.}
        default: {$ref: 'openapi.yaml#/components/responses/Problem'}
  /internal/stores/{store}/retained-pages/{page}:
    get:
      tags: [hub]
      operationId: getRetainedPage
      summary: Read a retained page of this node
      description: Needs the admin token.
      parameters:
        - $ref: 'openapi.yaml#/components/parameters/Store'
        - $ref: '#/components/parameters/RetainedPageName'
      responses:
        '200':
          description: The page.
          content:
            application/json:
              schema:
                type: object
                required: [page]
                properties:
                  page: {type: string, description: A `RetainedPage` in Base64.}
        default: {$ref: 'openapi.yaml#/components/responses/Problem'}
    delete:
      tags: [hub]
      operationId: deleteRetainedPage
      summary: Delete a salvaged page at this node
      parameters:
        - $ref: 'openapi.yaml#/components/parameters/Store'
        - $ref: '#/components/parameters/RetainedPageName'
      responses:
        '200':
          description: This node no longer has the page.
          content:
            application/json:
              schema:
                type: object
                required: [store]
                properties:
                  store: {type: integer}
        default: {$ref: 'openapi.yaml#/components/responses/Problem'}
  /internal/stores/{store}/fence:
    post:
      tags: [hub]
      operationId: fenceStore
      summary: Make a store stop recording, as the first step of `escrow store salvage`
      description: Its tills get 503 until it is salvaged or rebuilt.
      parameters:
        - name: position
          in: query
          description: The store's position, which restored hubs may not know. With it, a repeat changes nothing.
          schema: {type: integer, format: int64, minimum: 0}
        - name: max_cursor
          in: query
          description: The highest cursor of a shard. The request changes nothing once the store is in a later generation.
          schema: {type: integer, format: int64, minimum: 0}
        - $ref: 'openapi.yaml#/components/parameters/Store'
      responses:
        '200': {$ref: 'openapi.yaml#/components/responses/StoreProgress'}
        default: {$ref: 'openapi.yaml#/components/responses/Problem'}
  /internal/stores/{store}/rebuild:
    post:
      tags: [hub]
      operationId: rebuildStore
      summary: End the session of a store that lost all its disks, so that newly formatted nodes can take its place
      description: >-
        Needs the admin token, and all three hubs unless it has `max_uploaded_position`.
        Safe to repeat until the new nodes connect. For a retired store, it
        only ends the history.
      parameters:
        - name: salvaged_logs
          in: query
          description: >-
            With `restart`, the `log_id` of each log whose pages were all posted, separated by commas. A store restarts
            only if its log is archived or named here, and a node deletes each preserved log that is named here.
          schema: {type: string}
        - name: resync
          in: query
          description: For a sealed store that still runs. `merge` merges its history, and `restart` lets it continue.
          schema: {type: string, enum: [merge, restart]}
        - name: max_cursor
          in: query
          description: The request fails with 409 if a shard's cursor is higher, as it is after any other rebuild.
          schema: {type: integer, format: int64, minimum: 0}
        - $ref: '#/components/parameters/MaxUploadedPosition'
        - $ref: 'openapi.yaml#/components/parameters/Store'
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                conflict_hashes:
                  type: array
                  description: With `restart`, the store's identities that another branch has reversed or shares.
                  items: {type: integer, format: int64}
      responses:
        '200':
          description: Every shard is ready for the new nodes.
          content:
            application/json:
              schema:
                type: object
                required: [store, archived_position, merged_position, restart_position]
                properties:
                  store: {type: integer}
                  archived_position: {type: integer, format: int64}
                  merged_position: {type: integer, format: int64}
                  restart_position: {type: integer, format: int64}
        default: {$ref: 'openapi.yaml#/components/responses/Problem'}
  /internal/stores/{store}/salvage:
    get:
      tags: [hub]
      operationId: getSalvageStatus
      summary: Read what the hubs have of a store's log
      parameters:
        - $ref: 'openapi.yaml#/components/parameters/Store'
      responses:
        '200':
          description: The end of the history, and the session at each shard.
          content:
            application/json:
              schema:
                type: object
                required: [archived_position, sessions, stamp_positions]
                properties:
                  archived_position: {type: integer, format: int64}
                  last_operation_position: {type: integer, format: int64}
                  last_operation_time_ms: {type: integer, format: int64}
                  pending_skus:
                    type: array
                    description: The skus of the pending delivery lines. Empty unless the store is retired.
                    items: {type: string}
                  stamp_positions: {type: array, items: {type: integer, format: int64}}
                  uploaded_positions: {type: array, items: {type: integer, format: int64}}
                  uncertain_skus: {type: array, items: {type: string}}
                  gap_sums:
                    type: array
                    description: The first 100 keys on which the balances include operations that the history lacks.
                    items:
                      type: object
                      properties:
                        name: {type: string}
                        balance_change: {type: integer, format: int64}
                  unconfirmed_operations:
                    type: array
                    items:
                      type: object
                      properties:
                        id: {type: integer, format: int64}
                        identity:
                          type: object
                          properties:
                            till: {type: string}
                            sequence: {type: integer, format: int64}
                        reason: {type: string}
                        source: {type: string}
                  salvaged_log_ids:
                    {type: array, items: {type: string}, description: The logs that earlier salvages have read.}
                  sessions:
                    type: array
                    items:
                      type: object
                      properties:
                        epoch: {type: integer, format: int64}
                        cursor: {type: integer, format: int64}
                        cursor_fingerprint: {type: integer, format: int64}
                        cursor_chain_hash: {type: integer, format: int64}
                        applied_directive: {type: integer, format: int64}
                        last_directive: {type: integer, format: int64}
                        is_retiring: {type: boolean}
                        incomplete_catalog_size:
                          type: [integer, 'null']
                          description: The shard's number of items, if it has had a restore that may have lost some.
        default: {$ref: 'openapi.yaml#/components/responses/Problem'}
    post:
      tags: [hub]
      operationId: salvagePage
      summary: Add to a store's history the operations of one log page that it lacks
      description: >-
        Needs the admin token, and all three hubs unless it has `max_uploaded_position`.
        Post a log's pages in order, between two rebuilds with
        `resync=merge`. Safe to repeat.
      parameters:
        - $ref: '#/components/parameters/MaxUploadedPosition'
        - $ref: 'openapi.yaml#/components/parameters/Store'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [page]
              properties:
                page: {type: string}
      responses:
        '200':
          description: The history has the page's operations.
          content:
            application/json:
              schema:
                type: object
                required: [salvaged_count, reused_identity_count, unconfirmed_count, complete_through]
                properties:
                  salvaged_count: {type: integer, format: int64}
                  reused_identity_count: {type: integer, format: int64}
                  unconfirmed_count: {type: integer, format: int64, description: The operations that were not booked.}
                  unlisted_count: {type: integer, format: int64, description: Those of them that did not fit the list.}
                  duplicate_issues:
                    type: array
                    description: The salvaged gift-card issues for which the history has an equal request with another card.
                    items: {$ref: 'openapi.yaml#/components/schemas/GiftCardPair'}
                  refusals:
                    type: array
                    description: For each confirmed request whose effect cannot be derived, the reason and the remedy.
                    items: {type: string}
                  complete_through: {type: integer, format: int64, description: The `after` of the log's next page.}
                  predecessor_position: {type: integer, format: int64, description: A field of that next page.}
        default: {$ref: 'openapi.yaml#/components/responses/Problem'}
  /internal/move/copy:
    get:
      tags: [standby]
      operationId: getMoveCopy
      summary: Read the state of the last copy
      responses:
        '200':
          description: That state.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/MoveCopy'}
        default: {$ref: 'openapi.yaml#/components/responses/Problem'}
    post:
      tags: [standby]
      operationId: startMoveCopy
      summary: Start to copy the data directory from the node's old process
      description: Answers at once. Gets 409 `move_conflict` while an earlier copy runs.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [is_final, checks_repository]
              properties:
                is_final:
                  {type: boolean, description: 'First makes the old process retire, and so copies its last state.'}
                checks_repository: {type: boolean, description: First verifies that this host reaches the repository.}
      responses:
        '200':
          description: The state of the new copy.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/MoveCopy'}
        default: {$ref: 'openapi.yaml#/components/responses/Problem'}
  /internal/move/cancel:
    post:
      tags: [hub]
      operationId: cancelMove
      summary: Make the node's old process refuse the standby of one generation
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [generation]
              properties:
                generation: {type: integer, description: That of the standby's certificate.}
      responses:
        '200':
          description: The cancellation is durable.
          content:
            application/json:
              schema:
                type: object
                required: [status]
                properties:
                  status: {type: string, enum: [cancelled]}
        default: {$ref: 'openapi.yaml#/components/responses/Problem'}
  /internal/moves:
    put:
      tags: [hub]
      operationId: putMoveTable
      summary: Deliver the table of all moves, which the nodes pass on to each other
      description: >-
        Gets 400 unless an authority that the node trusts has signed the table, and 409 `move_conflict` if the node's own
        table has another move at one of its indexes.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [moves, signature]
              properties:
                moves:
                  type: array
                  items:
                    type: object
                    required: [node, generation, from, to]
                    properties:
                      node: {type: string}
                      generation: {type: integer, description: That of the new certificate. It revokes all lower ones.}
                      from: {type: string, description: 'The old `host:port`.'}
                      to: {type: string, description: 'The new `host:port`.'}
                signature: {type: string, contentEncoding: base64}
      responses:
        '200':
          description: This table, or a longer one, is durable and in force.
          content:
            application/json:
              schema:
                type: object
                required: [status]
                properties:
                  status: {type: string, enum: [saved]}
        default: {$ref: 'openapi.yaml#/components/responses/Problem'}

components:
  securitySchemes:
    bearerToken: {type: http, scheme: bearer}

  parameters:
    MaxUploadedPosition:
      name: max_uploaded_position
      in: query
      description: >-
        States that the hubs' histories were equal at `salvage-check`, and that no hub has since fetched a later position
        from the store. Two hubs that have archived this position then suffice.
      schema: {type: integer, format: int64, minimum: 0}
    RetainedPageName:
      name: page
      in: path
      required: true
      schema: {type: string}
    StampPositions:
      name: stamp_positions
      in: query
      description: The `stamp_positions` of the hubs' salvage status, separated by commas.
      schema: {type: string}

  schemas:
    Identities:
      type: object
      required: [identities]
      properties:
        identities:
          type: array
          maxItems: 500
          items:
            type: object
            required: [till, sequence]
            properties:
              till: {type: string}
              sequence: {type: integer, format: int64}
    MoveCopy:
      type: object
      required: [generation, copy_id, is_running, is_source_retired, copied_bytes, is_retryable]
      properties:
        generation: {type: integer}
        copy_id: {type: string, description: Empty before the process's first copy.}
        is_running: {type: boolean}
        is_source_retired: {type: boolean}
        copied_bytes: {type: integer, format: int64}
        error: {type: [string, 'null']}
        is_retryable: {type: boolean, description: The `error` is only the lack of an answer from the old process.}
    RequestKeys:
      type: object
      required: [requests]
      properties:
        requests:
          type: array
          items:
            type: object
            required: [identity, fingerprint, wall_time_ms]
            properties:
              identity:
                type: object
                required: [till, sequence]
                properties:
                  till: {type: string}
                  sequence: {type: integer, format: int64}
              fingerprint: {type: integer, format: int64}
              wall_time_ms: {type: integer, format: int64}
