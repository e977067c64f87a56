openapi: 3.1.0
info:
  title: Cordon gateway
  version: "1"
  description: |
    One client of a Cordon ledger. Every answer comes from a receipt that the gateway has verified.
    A query parameter is percent-encoded bytes, in which + is a space. An unknown, repeated or empty parameter is an error,
    but prefix and cursor may be empty. Amounts and positions are 64-bit integers, without a decimal point or an exponent.
    A request that is not valid HTTP/1 gets an error status with plain text.
    Every text response is UTF-8, and every GET also answers HEAD.
    x-stream-content describes a response that the caller selects with Accept. It is not under content, where a
    generated client would get the union of a page and a line as its type.
servers:
  - url: http://127.0.0.1:8470
security:
  - bearer: []
paths:
  /v1/openapi.yaml:
    get:
      operationId: getSpecification
      summary: This file
      responses:
        "200":
          description: The specification.
          content: {application/yaml: {}}
        "431": {$ref: "#/components/responses/HeadersTooLarge"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/collections:
    get:
      operationId: listCollections
      summary: The profile's company and collections, without contacting a node
      responses:
        "200":
          description: The profile.
          content: {application/json: {schema: {$ref: "#/components/schemas/Profile"}}}
        "431": {$ref: "#/components/responses/HeadersTooLarge"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/collections/{collection}/transactions:
    post:
      operationId: submitTransaction
      summary: Apply operations and contract calls in order, all or nothing
      parameters:
        - $ref: "#/components/parameters/collection"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/disclose"
        - $ref: "#/components/parameters/allowStale"
        - name: after
          in: query
          description: COLLECTION:POSITION or a transaction ID. Each dependency that it names is read at that position or later.
          schema: {type: array, maxItems: 64, items: {type: string}}
      requestBody:
        required: true
        description: At most 16 MiB.
        content:
          application/json:
            schema: {type: array, minItems: 1, maxItems: 8192, items: {$ref: "#/components/schemas/Operation"}}
      responses:
        "200": {$ref: "#/components/responses/Applied"}
        "409": {$ref: "#/components/responses/Refused"}
        "422": {$ref: "#/components/responses/Unresolvable"}
        "504": {$ref: "#/components/responses/Unknown"}
        "431": {$ref: "#/components/responses/HeadersTooLarge"}
        default: {$ref: "#/components/responses/NotSent"}
  /v1/collections/{collection}/outcome:
    get:
      operationId: getOutcome
      summary: How this client's transaction ended, without executing it
      parameters:
        - $ref: "#/components/parameters/collection"
        - {name: idempotency_key, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: The recorded executions. A read-only transaction is not recorded.
          content: {application/json: {schema: {$ref: "#/components/schemas/Executions"}}}
        "431": {$ref: "#/components/responses/HeadersTooLarge"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/collections/{collection}/record:
    get:
      operationId: getRecord
      summary: The bytes of one record
      parameters:
        - $ref: "#/components/parameters/collection"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/via"
        - $ref: "#/components/parameters/allowStale"
      responses:
        "200":
          description: The value. An absent record is 404 with the code record_absent.
          headers:
            Cordon-Record-Position:
              description: The position of the record's last write, for require-unchanged-since.
              schema: {$ref: "#/components/schemas/Position"}
          content: {application/octet-stream: {}}
        "431": {$ref: "#/components/responses/HeadersTooLarge"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putRecord
      summary: Store the body as one record
      parameters:
        - $ref: "#/components/parameters/collection"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/disclose"
      requestBody:
        description: At most 256 KiB.
        content: {application/octet-stream: {}}
      responses:
        "200": {$ref: "#/components/responses/Applied"}
        "409": {$ref: "#/components/responses/Refused"}
        "422": {$ref: "#/components/responses/Unresolvable"}
        "504": {$ref: "#/components/responses/Unknown"}
        "431": {$ref: "#/components/responses/HeadersTooLarge"}
        default: {$ref: "#/components/responses/NotSent"}
    delete:
      operationId: deleteRecord
      summary: Delete one record, if it exists
      parameters:
        - $ref: "#/components/parameters/collection"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/disclose"
      responses:
        "200": {$ref: "#/components/responses/Applied"}
        "409": {$ref: "#/components/responses/Refused"}
        "422": {$ref: "#/components/responses/Unresolvable"}
        "504": {$ref: "#/components/responses/Unknown"}
        "431": {$ref: "#/components/responses/HeadersTooLarge"}
        default: {$ref: "#/components/responses/NotSent"}
  /v1/collections/{collection}/file:
    get:
      operationId: getFile
      summary: The content of a file
      parameters:
        - $ref: "#/components/parameters/collection"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/via"
        - $ref: "#/components/parameters/allowStale"
      responses:
        "200":
          description: The content. If it fails verification, the connection breaks before Content-Length. An absent file is 404 with the code record_absent.
          headers:
            Cordon-Record-Position:
              description: The position at which the file was stored.
              schema: {$ref: "#/components/schemas/Position"}
            Cordon-File-Sha256:
              description: The SHA-256 of the content, in hexadecimal.
              schema: {type: string}
          content: {application/octet-stream: {}}
        "431": {$ref: "#/components/responses/HeadersTooLarge"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putFile
      summary: Store the body as a file, in place of an earlier one
      parameters:
        - $ref: "#/components/parameters/collection"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        description: At most 1 GiB.
        content: {application/octet-stream: {}}
      responses:
        "200":
          description: The file is stored.
          content: {application/json: {schema: {$ref: "#/components/schemas/File"}}}
        "409": {$ref: "#/components/responses/Refused"}
        "422": {$ref: "#/components/responses/Unresolvable"}
        "504": {$ref: "#/components/responses/Unknown"}
        "431": {$ref: "#/components/responses/HeadersTooLarge"}
        default: {$ref: "#/components/responses/NotSent"}
    delete:
      operationId: deleteFile
      summary: Delete a file, if it exists
      parameters:
        - $ref: "#/components/parameters/collection"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/idempotencyKey"
      responses:
        "200":
          description: The position of the deletion.
          content:
            application/json:
              schema: {type: object, additionalProperties: false, required: [position], properties: {position: {$ref: "#/components/schemas/Position"}}}
        "409": {$ref: "#/components/responses/Refused"}
        "422": {$ref: "#/components/responses/Unresolvable"}
        "504": {$ref: "#/components/responses/Unknown"}
        "431": {$ref: "#/components/responses/HeadersTooLarge"}
        default: {$ref: "#/components/responses/NotSent"}
  /v1/collections/{collection}/loads:
    post:
      operationId: loadRecords
      summary: Write the records of a CSV or JSON Lines file, in many transactions
      description: The parameters are the flags of "cordon load". An invalid body writes nothing. After 409, 422 or 504, some records may be written.
      parameters:
        - $ref: "#/components/parameters/collection"
        - {name: Idempotency-Key, in: header, description: Required unless check is true. A repeated request resumes the load., schema: {type: string, maxLength: 66}}
        - {name: key, in: query, description: "The columns of the key, which are joined with a slash.", schema: {type: array, items: {type: string}}}
        - {name: prefix, in: query, description: Text to put before every key., schema: {type: string}}
        - {name: value, in: query, description: The column of the value., schema: {type: string}}
        - {name: format, in: query, required: true, schema: {type: string, enum: [csv, jsonl]}}
        - {name: encoding, in: query, schema: {type: string}}
        - {name: header_line, in: query, schema: {type: integer, minimum: 1}}
        - {name: skip_lines, in: query, description: "Lines of CSV rows to skip, such as 4 or 7-9.", schema: {type: array, items: {type: string}}}
        - {name: record_lines, in: query, description: Lines of CSV rows that are records., schema: {type: array, items: {type: string}}}
        - {name: check, in: query, description: Only validate the body., schema: {type: boolean}}
      requestBody:
        description: At most 1 GiB.
        content: {application/octet-stream: {}}
      responses:
        "200":
          description: Every record is written or, with check, valid.
          content: {application/json: {schema: {$ref: "#/components/schemas/Load"}}}
        "409": {$ref: "#/components/responses/Refused"}
        "422": {$ref: "#/components/responses/Unresolvable"}
        "504": {$ref: "#/components/responses/Unknown"}
        "431": {$ref: "#/components/responses/HeadersTooLarge"}
        default: {$ref: "#/components/responses/NotSent"}
  /v1/collections/{collection}/values:
    get:
      operationId: getValues
      summary: Several records at one position or, without keys, only the position
      parameters:
        - $ref: "#/components/parameters/collection"
        - {name: key, in: query, schema: {type: array, maxItems: 256, items: {type: string}}}
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/via"
        - $ref: "#/components/parameters/allowStale"
      responses:
        "200":
          description: One value per key, in order.
          content: {application/json: {schema: {$ref: "#/components/schemas/Snapshot"}}}
        "431": {$ref: "#/components/responses/HeadersTooLarge"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/collections/{collection}/records:
    get:
      operationId: scanRecords
      summary: The records with a prefix, in byte order
      parameters:
        - $ref: "#/components/parameters/collection"
        - $ref: "#/components/parameters/prefix"
        - {name: start, in: query, description: The lowest key to return., schema: {type: string}}
        - {name: end, in: query, description: Only lower keys are returned., schema: {type: string}}
        - {name: reverse, in: query, description: Return the same records from the highest key down., schema: {type: boolean}}
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/via"
        - $ref: "#/components/parameters/allowStale"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: One page or, if Accept prefers application/x-ndjson to JSON, every item on a line of its own.
          content:
            application/json: {schema: {$ref: "#/components/schemas/RecordPage"}}
          x-stream-content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Record"}}
        "431": {$ref: "#/components/responses/HeadersTooLarge"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/collections/{collection}/history:
    get:
      operationId: getHistory
      summary: The versions of one record, newest first
      parameters:
        - $ref: "#/components/parameters/collection"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/via"
        - $ref: "#/components/parameters/allowStale"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: One page or, if Accept prefers application/x-ndjson to JSON, every item on a line of its own.
          content:
            application/json: {schema: {$ref: "#/components/schemas/VersionPage"}}
          x-stream-content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Version"}}
        "431": {$ref: "#/components/responses/HeadersTooLarge"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: purgeRecord
      summary: Delete one record and erase all its versions
      description: The gateway's profile needs the role purger. No user can purge.
      parameters:
        - $ref: "#/components/parameters/collection"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/disclose"
      responses:
        "200": {$ref: "#/components/responses/Applied"}
        "409": {$ref: "#/components/responses/Refused"}
        "422": {$ref: "#/components/responses/Unresolvable"}
        "504": {$ref: "#/components/responses/Unknown"}
        "431": {$ref: "#/components/responses/HeadersTooLarge"}
        default: {$ref: "#/components/responses/NotSent"}
  /v1/collections/{collection}/changes:
    get:
      operationId: listChanges
      summary: One page of the change feed, without waiting
      parameters:
        - $ref: "#/components/parameters/collection"
        - $ref: "#/components/parameters/prefix"
        - {name: after, in: query, description: A position or a transaction ID. A cursor replaces it., schema: {type: string, default: "0"}}
        - $ref: "#/components/parameters/until"
        - $ref: "#/components/parameters/via"
        - $ref: "#/components/parameters/allowStale"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: The changes through position. The cursor is absent only once until is reached.
          content: {application/json: {schema: {$ref: "#/components/schemas/ChangePage"}}}
        "431": {$ref: "#/components/responses/HeadersTooLarge"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/collections/{collection}/feed:
    get:
      operationId: streamFeed
      summary: The change feed as server-sent events
      parameters:
        - $ref: "#/components/parameters/collection"
        - $ref: "#/components/parameters/prefix"
        - {name: after, in: query, description: A position or a transaction ID. The default is the latest position., schema: {type: string}}
        - $ref: "#/components/parameters/until"
        - $ref: "#/components/parameters/via"
        - $ref: "#/components/parameters/allowStale"
        - {name: Last-Event-ID, in: header, description: The id of the last event that was processed. It replaces after., schema: {type: string}}
      responses:
        "200":
          description: |
            Events of the types start (first) and end (at until), whose data is a FeedPosition; message, the default
            type, whose data is a Change; and problem (last), whose data is a Problem. Every id is a position.
            If Accept prefers text/event-stream, a 429 or 503 is sent as one problem event with the id of Last-Event-ID.
          content: {text/event-stream: {}}
        "204": {description: The feed has already reached until.}
        "431": {$ref: "#/components/responses/HeadersTooLarge"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/collections/{collection}/contracts:
    get:
      operationId: listContracts
      summary: The installed and proposed contracts
      parameters:
        - $ref: "#/components/parameters/collection"
      responses:
        "200":
          description: The contracts, by name.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Contract"}}}}
        "431": {$ref: "#/components/responses/HeadersTooLarge"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/collections/{collection}/contracts/{name}:
    get:
      operationId: getContract
      summary: A contract's state and source
      parameters:
        - $ref: "#/components/parameters/collection"
        - $ref: "#/components/parameters/name"
        - {name: digest, in: query, description: "The SHA-256 of a source. The default is the installed one, or else the only proposed one.", schema: {type: string}}
      responses:
        "200":
          description: The contract.
          content: {application/json: {schema: {allOf: [{$ref: "#/components/schemas/Contract"}], required: [source, source_digest]}}}
        "431": {$ref: "#/components/responses/HeadersTooLarge"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: retireContract
      summary: Approve the contract's retirement for this company or, before the first version, withdraw its approval
      parameters:
        - $ref: "#/components/parameters/collection"
        - $ref: "#/components/parameters/name"
      responses:
        "200":
          description: The approval applied. The contract is retired once waiting_for is empty.
          content: {application/json: {schema: {$ref: "#/components/schemas/Approval"}}}
        "409": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        "431": {$ref: "#/components/responses/HeadersTooLarge"}
        default: {$ref: "#/components/responses/NotSent"}
  /v1/collections/{collection}/contracts/{name}/evaluations:
    post:
      operationId: evaluateCall
      summary: Run a function in the gateway, on verified records, without changing anything
      parameters:
        - $ref: "#/components/parameters/collection"
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: function, in: query, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/at"
        - {name: time, in: query, description: "The call's ctx.time. It defaults to now or, with at, to the time of the last change up to that position.", schema: {type: string, format: date-time}}
        - $ref: "#/components/parameters/via"
        - $ref: "#/components/parameters/allowStale"
      requestBody:
        description: The call's arguments, of at most 1 MiB. An empty body is null.
        content: {application/json: {schema: {}}}
      responses:
        "200":
          description: What the call would do, also if it would be refused.
          content: {application/json: {schema: {$ref: "#/components/schemas/Evaluation"}}}
        "431": {$ref: "#/components/responses/HeadersTooLarge"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/collections/{collection}/contracts/{name}/approval:
    put:
      operationId: approveContract
      summary: Approve a source for this company, in place of its earlier approval
      parameters:
        - $ref: "#/components/parameters/collection"
        - $ref: "#/components/parameters/name"
        - name: at
          in: query
          description: The position as of which the records that the source would protect were reviewed. The default is the latest.
          schema: {type: string}
      requestBody:
        required: true
        description: The nonempty Starlark source, at most 128 KiB. Every member must approve the same bytes.
          A contract that loads libraries may instead be a multipart/form-data body, with the field source and a field for each library, which is named by its path.
        content: {application/octet-stream: {}}
      responses:
        "200":
          description: The approval applied.
          content: {application/json: {schema: {$ref: "#/components/schemas/Approval"}}}
        "409": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
        "431": {$ref: "#/components/responses/HeadersTooLarge"}
        default: {$ref: "#/components/responses/NotSent"}
  /healthz:
    get:
      operationId: checkHealth
      summary: Whether the process runs
      security: []
      responses:
        "200":
          description: The text ok.
          content: {text/plain: {}}
        "431": {$ref: "#/components/responses/HeadersTooLarge"}
        default: {$ref: "#/components/responses/Problem"}
  /readyz:
    get:
      operationId: checkReadiness
      summary: Whether a recent query got its receipt
      security: []
      responses:
        "200":
          description: The text ok.
          content: {text/plain: {}}
        "503":
          description: The code of the query's problem.
          content: {text/plain: {}}
        "431": {$ref: "#/components/responses/HeadersTooLarge"}
        default: {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      operationId: getMetrics
      summary: The gateway's metrics
      responses:
        "200":
          description: The text format of Prometheus.
          content: {text/plain: {}}
        "431": {$ref: "#/components/responses/HeadersTooLarge"}
        default: {$ref: "#/components/responses/Problem"}
components:
  securitySchemes:
    bearer: {type: http, scheme: bearer, description: The content of a token file or an OpenID Connect JWT.}
  parameters:
    collection: {name: collection, in: path, required: true, schema: {type: string}}
    name: {name: name, in: path, required: true, schema: {type: string}}
    key: {name: key, in: query, required: true, description: 1 to 1024 bytes., schema: {type: string}}
    prefix: {name: prefix, in: query, schema: {type: string}}
    at: {name: at, in: query, description: The position or the transaction ID to read at. The default is the latest position., schema: {type: string}}
    until: {name: until, in: query, description: The position or the transaction ID at which the feed ends., schema: {type: string}}
    allowStale:
      {name: allow_stale, in: query, description: "Reads the company's own copy of a dependency, instead of waiting while the company is cut off from it.", schema: {type: boolean}}
    via:
      {name: via, in: query, description: "A collection that depends on this one. The query runs there, so partners do not see it.", schema: {type: string}}
    limit: {name: limit, in: query, description: The most items in a page., schema: {type: integer, minimum: 1, maximum: 100000, default: 1000}}
    cursor: {name: cursor, in: query, description: Continues after the page that returned it. Repeat the other parameters., schema: {type: string}}
    idempotencyKey:
      name: Idempotency-Key
      in: header
      required: true
      description: |
        1 to 64 printable ASCII characters without a quote or a backslash, optionally in quotes. Within 24 hours, the
        same key and body return the first outcome and execute nothing. Each user has its own keys.
      schema: {type: string}
    disclose:
      name: disclose
      in: query
      description: Adds a receipt to the outcome, which shows these of request, result, position and dependency:COLLECTION.
      explode: false
      schema: {type: array, items: {type: string}}
  responses:
    Applied:
      description: Applied. This is final.
      content: {application/json: {schema: {$ref: "#/components/schemas/Outcome", required: [id, position], properties: {status: {const: applied}}}}}
    Refused:
      description: Refused, and nothing changed. With message_rejected, it applied, but a destination rejected one of its messages. Both are final.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem", required: [outcome], properties: {outcome: {required: [id], properties: {status: {enum: [refused, applied]}}}}}
    Unknown:
      description: It may have applied, and may still. Repeat the request to find out.
        With message_pending, it applied, and repeating the request completes the delivery of its messages.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem", required: [outcome], properties: {outcome: {properties: {status: {enum: [unknown, applied]}}}}}
    Unresolvable:
      description: Repeating the request does not help. With the outcome unknown, it may have applied, so query its outcome.
        With receipt_pruned, it has executed once, and the retention has deleted its result.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem", required: [outcome], properties: {outcome: {properties: {status: {enum: [unknown, not_sent]}}}}}
    HeadersTooLarge:
      description: The URL and the headers exceed 64 KiB. Nothing was sent to the ledger.
      # Under content, this text would become an alternative to Problem in the error type of every generated client.
      x-text-content: {text/plain: {}}
    NotSent:
      description: 400, 401, 403, 404, 405, 413, 422, 429, 500 or 503. Repeat it only after 429 or 503, or after a correction. An earlier attempt with its key may have applied.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem", properties: {outcome: {properties: {status: {enum: [not_sent, unknown]}}}}}
    Problem:
      description: 400, 401, 403, 404, 405, 413, 422, 429, 500 or 503.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
  schemas:
    Position: {type: integer, format: int64, minimum: 0}
    Names: {type: array, items: {type: string}}
    Base64: {type: string, contentEncoding: base64}
    Problem:
      description: Problem details of RFC 9457.
      type: object
      additionalProperties: false
      required: [status, title, code, detail]
      properties:
        status: {type: integer}
        title: {type: string}
        code:
          type: string
          enum: [invalid_request, not_a_dependency, position_not_reached, position_lost, history_pruned, unauthenticated, browser_request, wrong_host, no_credential,
            unknown_path, unknown_collection, unknown_contract, record_absent, file_damaged, wrong_method, refused, body_too_large, overloaded,
            unavailable, unknown_outcome, key_used_before_upgrade, receipt_pruned, dependency_closed, unresolvable, message_rejected, message_pending, misconfigured]
        detail: {type: string}
        outcome: {$ref: "#/components/schemas/Outcome"}
    Profile:
      type: object
      additionalProperties: false
      required: [company, collections]
      properties:
        company: {type: string}
        collections: {$ref: "#/components/schemas/Names"}
    Operation:
      type: object
      additionalProperties: false
      required: [op, key]
      properties:
        op: {type: string, enum: [get, put, delete, purge, add, transfer, copy, call, require-exists, require-absent, require-equals, require-unchanged-since]}
        key: {type: string, description: "The record, the source of a transfer or a copy, or the contract of a call."}
        from: {type: string, description: "Optional for get, copy and the conditions: the dependency to read."}
        value: {type: string, description: put and require-equals need this or value_base64.}
        value_base64: {$ref: "#/components/schemas/Base64"}
        amount: {type: integer, format: int64, description: Required for add and transfer.}
        min: {type: integer, format: int64, description: Optional for add.}
        max: {type: integer, format: int64, description: Optional for add.}
        to: {type: array, items: {type: string}, description: Required for transfer and copy.}
        position: {$ref: "#/components/schemas/Position", description: Required for require-unchanged-since.}
        function: {type: string, description: Required for call.}
        arguments: {description: "Required for call: any JSON value."}
    Outcome:
      type: object
      additionalProperties: false
      required: [status, idempotency_key]
      properties:
        status: {type: string, enum: [applied, refused, not_sent, unknown]}
        reason: {type: string, description: Why it was refused or is unknown.}
        operation_index: {type: integer, description: The operation that was refused.}
        message: {type: string, description: A contract's message.}
        error: {type: string}
        id: {type: string, examples: ["maker+supplier:1042[all:98877]"]}
        collection: {type: string}
        position: {$ref: "#/components/schemas/Position"}
        dependencies: {type: object, additionalProperties: {$ref: "#/components/schemas/Position"}}
        values: {type: array, items: {$ref: "#/components/schemas/Value"}, description: "What the operations returned, in order. A call's value is JSON text."}
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        messages: {type: array, items: {$ref: "#/components/schemas/Message"}, description: What the calls sent to other collections.}
        files_purged_at: {$ref: "#/components/schemas/Position", description: "If a purged key was that of a file, the last position at which its chunks were purged."}
        idempotency_key: {type: string, description: "Empty for an approval, and may be for an invalid request."}
        receipt: {type: object, additionalProperties: true, description: "With disclose, the file that `cordon receipt verify` checks."}
    Message:
      type: object
      additionalProperties: false
      required: [collection, channel, name, id, status]
      properties:
        collection: {type: string}
        channel: {type: string}
        name: {type: string}
        id: {type: string}
        status: {type: string, enum: [accepted, rejected, settled, pending, sent], description: "With sent, the caller has no access to the destination, and a relay delivers it. With settled, it is final, and the verdict is no longer known."}
        reason: {type: string, description: Why the destination's contract rejected it.}
        waiting_for: {$ref: "#/components/schemas/Names", description: The other signers whose relays it needs next.}
    Evaluation:
      type: object
      additionalProperties: false
      required: [status, has_receipt, at, position, version, digest, steps]
      properties:
        status: {type: string, enum: [would_apply, would_refuse]}
        has_receipt: {type: boolean, const: false}
        reason: {type: string}
        message: {type: string, description: The contract's message or the interpreter's full error.}
        at: {type: string, description: "The positions that were read, as the parameter at takes them.", examples: ["maker+supplier:1042[all:98877]"]}
        position: {$ref: "#/components/schemas/Position"}
        version: {type: integer, format: int64, description: The version of the contract that ran.}
        digest: {type: string}
        value: {description: "The function's result: any JSON value."}
        writes: {type: array, items: {$ref: "#/components/schemas/Record"}, description: A deleted record does not exist. Each position is 0.}
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        messages:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [channel, name, data]
            properties: {channel: {type: string}, name: {type: string}, data: {}}
        output: {type: array, items: {type: string}, description: The texts of print.}
        steps: {type: integer}
    File:
      type: object
      additionalProperties: false
      required: [size, sha256, position]
      properties:
        size: {type: integer, format: int64}
        sha256: {type: string}
        position: {$ref: "#/components/schemas/Position"}
    Load:
      type: object
      additionalProperties: false
      required: [records, written]
      properties:
        records: {type: integer}
        written: {type: boolean}
        position: {$ref: "#/components/schemas/Position", description: That of the last write.}
        skipped_rows: {type: array, items: {type: string}}
    Executions:
      type: object
      additionalProperties: false
      required: [executions, searched_position, searched_since, time]
      properties:
        executions: {type: array, items: {$ref: "#/components/schemas/Outcome"}, description: Empty if none is between searched_since and searched_position.}
        searched_position: {$ref: "#/components/schemas/Position"}
        searched_since: {type: string, format: date-time, description: The outcome of a transaction that was first sent before this time may have expired.}
        time: {type: string, format: date-time, description: A copy that was signed more than 61 s before this time can no longer execute.}
    ValueFields:
      type: object
      required: [exists, position]
      properties:
        exists: {type: boolean}
        value: {type: string, description: The value if it is UTF-8.}
        value_base64: {$ref: "#/components/schemas/Base64"}
        position: {$ref: "#/components/schemas/Position", description: That of the last write; 0 for the genesis.}
        purged: {type: boolean, description: A query sets it for a purge and for each version before one.}
    OriginFields:
      description: The transaction and its author. A genesis record has none.
      type: object
      properties:
        id: {type: string}
        time: {type: string, format: date-time}
        company: {type: string}
        client: {type: string, description: "CLIENT:USER for a user."}
        roles: {type: string, description: Separated by commas.}
    Value:
      allOf: [{$ref: "#/components/schemas/ValueFields"}]
      unevaluatedProperties: false
    Record:
      allOf: [{$ref: "#/components/schemas/ValueFields"}]
      unevaluatedProperties: false
      properties:
        key: {type: string, description: The key if it is UTF-8.}
        key_base64: {$ref: "#/components/schemas/Base64"}
    Version:
      allOf: [{$ref: "#/components/schemas/OriginFields"}, {$ref: "#/components/schemas/ValueFields"}]
      unevaluatedProperties: false
    Change:
      allOf: [{$ref: "#/components/schemas/OriginFields"}]
      unevaluatedProperties: false
      required: [id, time, position]
      properties:
        position: {$ref: "#/components/schemas/Position"}
        writes: {type: array, items: {$ref: "#/components/schemas/Record"}}
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
    Event:
      type: object
      additionalProperties: false
      required: [contract, name, data]
      properties:
        contract: {type: string}
        name: {type: string}
        data: {description: Any JSON value.}
    FeedPosition:
      type: object
      additionalProperties: false
      required: [position]
      properties:
        position: {$ref: "#/components/schemas/Position"}
    Snapshot:
      type: object
      additionalProperties: false
      required: [collection, position, values]
      properties:
        collection: {type: string}
        position: {$ref: "#/components/schemas/Position"}
        values: {type: array, items: {$ref: "#/components/schemas/Value"}}
    PageFields:
      type: object
      required: [position]
      properties:
        position: {$ref: "#/components/schemas/Position"}
        cursor: {type: string, description: "Absent after the last page. A page may be short, or empty, and still have one."}
    RecordPage:
      allOf: [{$ref: "#/components/schemas/PageFields"}]
      unevaluatedProperties: false
      required: [items]
      properties: {items: {type: array, items: {$ref: "#/components/schemas/Record"}}}
    VersionPage:
      allOf: [{$ref: "#/components/schemas/PageFields"}]
      unevaluatedProperties: false
      required: [items]
      properties: {items: {type: array, items: {$ref: "#/components/schemas/Version"}}}
    ChangePage:
      allOf: [{$ref: "#/components/schemas/PageFields"}]
      unevaluatedProperties: false
      required: [items]
      properties: {items: {type: array, items: {$ref: "#/components/schemas/Change"}}}
    Contract:
      type: object
      additionalProperties: false
      required: [name, version]
      properties:
        name: {type: string}
        version: {type: integer, description: Counts installations; 0 until every member has approved one source.}
        digest: {type: string, description: The SHA-256 of the installed source.}
        position: {$ref: "#/components/schemas/Position", description: The version runs at every later position.}
        installed_at: {type: string, format: date-time}
        functions: {$ref: "#/components/schemas/Names"}
        protected_prefixes: {$ref: "#/components/schemas/Names"}
        purgeable_prefixes: {$ref: "#/components/schemas/Names"}
        retired: {type: boolean}
        proposals: {type: array, items: {$ref: "#/components/schemas/Proposal"}}
        source: {type: string}
        source_digest: {type: string}
    Proposal:
      type: object
      additionalProperties: false
      required: [digest, approved_by, waiting_for]
      properties:
        digest: {type: string}
        approved_by: {$ref: "#/components/schemas/Names"}
        waiting_for: {$ref: "#/components/schemas/Names"}
    Approval:
      type: object
      additionalProperties: false
      required: [id, waiting_for, contract]
      properties:
        id: {type: string}
        waiting_for: {$ref: "#/components/schemas/Names", description: Empty if the source is installed.}
        contract: {$ref: "#/components/schemas/Contract"}
        hint: {type: string, description: Advice if members have approved different sources.}
