openapi: 3.1.0
info:
  title: dlvr
  version: "1"
  description: The public API of every gateway. docs/api.md and docs/requests.md explain it.
security: [{token: []}]
paths:
  /healthz:
    get:
      summary: Whether this gateway serves
      security: []
      responses: {"200": {$ref: "#/components/responses/Done"}}
  /v1/frames:
    post:
      summary: Draw one frame within its time limit
      parameters:
        - {name: Dlvr-Link-Mbit, in: header, description: The client's link., schema: {type: number, minimum: 0.01, maximum: 1000000}}
        - {name: Dlvr-Link-Rtt-Ms, in: header, description: Its round trip., schema: {type: number, minimum: 0, maximum: 60000}}
      requestBody: {$ref: "#/components/requestBodies/Request"}
      responses:
        "200":
          description: An 8-bit RGB or RGBA PNG, whose maNF chunk holds a Manifest as zlib-compressed JSON.
          content: {image/png: {}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/stream:
    get:
      summary: A WebSocket of requests (text, with a rising seq), frames (binary) and notices (text)
      responses:
        "101": {description: The stream is open.}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/resolve:
    post:
      summary: Write a request out, without drawing it
      requestBody: {$ref: "#/components/requestBodies/Request"}
      responses:
        "200":
          description: The request in full, and as it was given with every automatic choice written in.
          content:
            application/json:
              schema:
                type: object
                properties:
                  request: {$ref: "#/components/schemas/Request"}
                  shorthand: {$ref: "#/components/schemas/Request"}
                  data: {type: string, description: As in the manifest of a frame drawn now. Absent with for_timesteps.}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/colormaps:
    get:
      summary: The named colormaps
      responses:
        "200":
          description: Evenly spaced colours, by name.
          content:
            application/json:
              schema: {type: object, additionalProperties: {type: array, items: {$ref: "#/components/schemas/Triple"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/presets:
    post:
      summary: Read a colour preset that ParaView has exported
      parameters:
        - {name: name, in: query, description: Needed if the file has several., schema: {type: string}}
        - {name: keep_range, in: query, schema: {type: boolean, default: false}}
      requestBody:
        required: true
        content: {application/json: {}, application/xml: {}}
      responses:
        "200":
          description: A style's `colormap`, any `curve`, and with `keep_range` its `range` and `scale`.
          content:
            application/json:
              schema: {type: object, required: [colormap]}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/filler/{bytes}:
    parameters: [{name: bytes, in: path, required: true, schema: {type: integer, minimum: 0, maximum: 1048576}}]
    get:
      summary: Random bytes, by which a client measures its link
      responses:
        "200":
          description: That many bytes.
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/gateways:
    get:
      summary: The gateways' URLs, for failover
      responses:
        "200":
          description: Their URLs.
          content: {application/json: {schema: {type: array, items: {type: string}}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/gateways/{name}:
    parameters: [{$ref: "#/components/parameters/name"}]
    delete:
      summary: Retire a gateway, until it is started again (admin rights)
      description: The last one is a 409.
      parameters: [{$ref: "#/components/parameters/as_of"}]
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/gateways/{name}/sessions:
    parameters: [{$ref: "#/components/parameters/name"}]
    delete:
      summary: Stop waiting for a gateway that is known not to be running (admin rights)
      parameters: [{$ref: "#/components/parameters/as_of"}]
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/user:
    get:
      summary: Whose token this is
      responses:
        "200":
          description: The user. The cluster's own token has an empty name.
          content: {application/json: {schema: {$ref: "#/components/schemas/User"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/status:
    get:
      summary: Holders, copies and repair
      responses:
        "200":
          description: The cluster as this gateway sees it.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/datasets:
    get:
      summary: List the datasets
      responses:
        "200":
          description: Their descriptions.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Dataset"}}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/datasets/{name}:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      summary: Describe a dataset
      responses:
        "200": {$ref: "#/components/responses/Dataset"}
        default: {$ref: "#/components/responses/Refusal"}
    put:
      summary: Create a dataset (write rights)
      parameters: [{$ref: "#/components/parameters/as_of"}, {$ref: "#/components/parameters/dataset_id"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Dataset"}}}
      responses:
        "200": {$ref: "#/components/responses/Dataset"}
        default: {$ref: "#/components/responses/Refusal"}
    delete:
      summary: Delete a dataset (admin rights)
      description: It needs dataset_id or as_of, and is otherwise a 400, unpinned.
      parameters: [{$ref: "#/components/parameters/as_of"}, {$ref: "#/components/parameters/dataset_id"}]
      responses: &done
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/datasets/{name}/derive:
    post:
      summary: Have the holders work out and save a dataset from others (write rights)
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/as_of"
        - $ref: "#/components/parameters/dataset_id"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [expression]
              additionalProperties: false
              properties:
                expression: {type: string, maxLength: 1000}
                field: {type: string}
                units: {type: string}
                timesteps: {oneOf: [{enum: [all]}, {type: array, minItems: 1, items: {type: integer}}], default: all}
                progress: {type: boolean}
      responses:
        "200":
          description: Any lines of progress, and then one whose dataset is the Dataset. A late refusal is the last line.
          content: {application/json: {}, application/x-ndjson: {}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/datasets/{name}/copy:
    post:
      summary: Have the holders copy every saved block of another dataset into this new one (write rights)
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/as_of"
        - $ref: "#/components/parameters/dataset_id"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [source]
              additionalProperties: false
              properties:
                source: {type: string}
                beside: {type: string}
                progress: {type: boolean}
      responses:
        "200":
          description: Any lines of progress, and then one whose dataset is the Dataset. A late refusal is the last line.
          content: {application/json: {}, application/x-ndjson: {}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/datasets/{name}/timesteps:
    post:
      summary: Add timesteps at a dataset's end, unless it has them (write rights)
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/as_of"
        - $ref: "#/components/parameters/dataset_id"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              description: Any other key of a Dataset but name and timesteps may be given too, and must agree with it.
              type: object
              oneOf: [{required: [times]}, {required: [first_timestep]}]
              properties:
                times: {type: array, minItems: 1, items: {type: number}}
                first_timestep: {type: integer, minimum: 0}
                count: {type: integer, minimum: 1, default: 1}
      responses:
        "200":
          description: The Dataset, and first_timestep, the number of the first of them.
          content: {application/json: {}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/datasets/{name}/timesteps/{timestep}:
    get:
      summary: The blocks that are saved so far
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/timestep"
        - $ref: "#/components/parameters/dataset_id"
        - {name: check_copies, in: query, description: Also ask the holders., schema: {type: string}}
      responses:
        "200":
          description: Their ids, rising. `lacking_copies` has those with fewer than three good, live copies, and `unchecked` those that the holders had no time to read back, in about 5 s.
          content:
            application/json:
              schema:
                type: object
                properties:
                  saved: {type: array, items: {type: integer}}
                  lacking_copies: {type: array, items: {type: integer}}
                  unchecked: {type: array, items: {type: integer}}
                  recovering: {type: boolean, description: More may turn out to be saved.}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/datasets/{name}/timesteps/{timestep}/leaves:
    parameters:
      - $ref: "#/components/parameters/name"
      - $ref: "#/components/parameters/timestep"
      - $ref: "#/components/parameters/dataset_id"
    get:
      summary: The timestep's tree, whose leaves are its blocks
      responses:
        "200":
          description: A uniform dataset's has no splits. A refined timestep that has none yet is a 404.
          content: {application/json: {schema: {$ref: "#/components/schemas/Tree"}}}
        default: {$ref: "#/components/responses/Refusal"}
    put:
      summary: Save a refined timestep's tree, before any of its blocks (write rights)
      description: The same tree again is harmless, and another is a 409.
      parameters: [{$ref: "#/components/parameters/as_of"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Tree"}}}
      responses: *done
  /v1/datasets/{name}/timesteps/{timestep}/histogram:
    get:
      summary: A ready timestep's distribution of values
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/timestep"
        - {name: scale, in: query, schema: {$ref: "#/components/schemas/Scale"}}
        - {name: range, in: query, explode: false, schema: {$ref: "#/components/schemas/Pair"}}
        - {name: linear_width, in: query, schema: {type: number, exclusiveMinimum: 0}}
        - {name: bins, in: query, schema: {type: integer, minimum: 1, maximum: 1024, default: 128}}
      responses:
        "200":
          description: Estimated counts, and exact totals.
          content: {application/json: {schema: {$ref: "#/components/schemas/Histogram"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/datasets/{name}/timesteps/{timestep}/voxels:
    get:
      summary: Read a box of voxels at one level
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/timestep"
        - $ref: "#/components/parameters/dataset_id"
        - $ref: "#/components/parameters/level"
        - {name: tier, in: query, description: Of a refined dataset., schema: {type: integer, minimum: 0, default: 0}}
        - {name: min, in: query, explode: false, schema: {$ref: "#/components/schemas/Triple"}}
        - {name: max, in: query, explode: false, schema: {$ref: "#/components/schemas/Triple"}}
      responses:
        "200":
          description: The level's voxels from min up to, but without, max. Little-endian float32, x fastest.
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/datasets/{name}/timesteps/{timestep}/value:
    get:
      summary: Read the voxel that holds a point
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/timestep"
        - $ref: "#/components/parameters/dataset_id"
        - $ref: "#/components/parameters/level"
        - {name: at, in: query, required: true, explode: false, schema: {$ref: "#/components/schemas/Triple"}}
      responses:
        "200":
          description: Its value, which is null where there is no data, and where it lies.
          content:
            application/json:
              schema:
                type: object
                properties:
                  value: {type: [number, "null"]}
                  level: {type: integer}
                  tier: {type: integer, description: Of the leaf that holds the point. It is left out if it is 0.}
                  voxel: {$ref: "#/components/schemas/Triple"}
                  centre: {$ref: "#/components/schemas/Triple"}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/reductions:
    post:
      summary: Have the holders work out statistics, a profile, a histogram, a projection or a slice
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Reduction"}
            example: {kind: statistics, dataset: nova}
      responses:
        "200":
          description: A line of JSON for each timestep, and any lines of progress. A late refusal is the last line.
          content: {application/json: {}, application/x-ndjson: {}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/datasets/{name}/timesteps/{timestep}/blocks/{block}:
    parameters: &block
      - $ref: "#/components/parameters/name"
      - $ref: "#/components/parameters/timestep"
      - {name: block, in: path, required: true, schema: {type: integer, minimum: 0}}
      - $ref: "#/components/parameters/dataset_id"
    get:
      summary: Read a block's level-0 voxels
      responses:
        "200":
          description: Little-endian float32, x fastest, without the margin.
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Refusal"}
    put:
      summary: Save a block on three holders in three groups (write rights)
      parameters:
        - $ref: "#/components/parameters/as_of"
        - &crc32 {name: crc32, in: query, description: A body with another CRC-32 is refused., schema: {type: integer}}
      requestBody:
        required: true
        description: Little-endian float32, x fastest, with a margin of 8 voxels cut off at the volume's faces.
        content: {application/octet-stream: {}}
      responses: *done
  /v1/datasets/{name}/timesteps/{timestep}/blocks/{block}/to/{last}:
    parameters: *block
    put:
      summary: Save the box of up to 512 blocks between two corner blocks (write rights)
      parameters:
        - $ref: "#/components/parameters/as_of"
        - {name: last, in: path, required: true, schema: {type: integer, minimum: 0}}
        - *crc32
      requestBody:
        required: true
        description: As for one block, with one margin around the whole box. A refined dataset takes the run of ids from `block` to `last` instead, one leaf after another, each with its own margin.
        content: {application/octet-stream: {}}
      responses: *done
  /v1/datasets/{name}/timesteps/{timestep}/blocks/{block}/holders:
    parameters: *block
    get:
      summary: A block's live holders
      responses:
        "200":
          description: Their names and groups.
          content:
            application/json:
              schema: {type: array, items: {type: object, properties: {holder: {type: string}, group: {type: string}}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/ingest/plan:
    post:
      summary: Where to send blocks directly (write rights)
      requestBody: &protobuf
        description: A message of src/common/protocol/ingest.proto.
        content: {application/octet-stream: {}}
      responses:
        "200": *protobuf
        default: {$ref: "#/components/responses/Refusal"}
  /v1/ingest/commit:
    post:
      summary: Record blocks that were sent directly (write rights)
      requestBody: *protobuf
      responses:
        "200": *protobuf
        default: {$ref: "#/components/responses/Refusal"}
  /v1/tokens:
    get:
      summary: List the users (admin rights)
      responses:
        "200":
          description: The users, without their tokens.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/User"}}}}
        default: {$ref: "#/components/responses/Refusal"}
    post:
      summary: Make a user's token (admin rights)
      parameters: [{$ref: "#/components/parameters/as_of"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/User"}}}
      responses:
        "200":
          description: The token, which is shown only this once.
          content: {application/json: {schema: {type: object, properties: {token: {type: string}}}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/tokens/{name}:
    parameters: [{$ref: "#/components/parameters/name"}]
    delete:
      summary: Revoke a user's token (admin rights)
      parameters: [{$ref: "#/components/parameters/as_of"}]
      responses: *done
  /v1/holders/{name}/drain:
    parameters: [{$ref: "#/components/parameters/name"}]
    put:
      summary: Start moving every copy off a holder (admin rights)
      parameters: [{$ref: "#/components/parameters/as_of"}]
      responses: *done
    delete:
      summary: Call that off, unless the drain has ended (admin rights)
      parameters: [{$ref: "#/components/parameters/as_of"}]
      responses: *done
  /v1/holders/{name}/drain/check:
    parameters: [{$ref: "#/components/parameters/name"}]
    post:
      summary: Check a draining holder, and shut it out for good once it can be spared (admin rights)
      responses:
        "200":
          description: Each call does a few seconds of the checking. Repeat it until `done`.
          content:
            application/json:
              schema:
                type: object
                properties:
                  done: {type: boolean}
                  copies_left: {type: integer}
                  seconds_left: {type: number, description: "Until the cluster has made all copies, or 0 if none wait."}
                  remark: {type: string, description: "What holds the drain up, or what could not be checked."}
  /v1/holders/{name}/revoked:
    parameters: [{$ref: "#/components/parameters/name"}]
    put:
      summary: Shut a holder out for good (admin rights)
      description: The answer also has `has_joined`, which is false for a name that was not known.
      responses: *done
  /v1/hidden-datasets:
    get:
      summary: List the datasets whose deletion a recovery has found, and whose voxels are kept (admin rights)
      responses:
        "200":
          description: Each waits to be deleted or kept.
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  properties:
                    id: {type: string}
                    name: {type: string, description: Empty if no holder has its description.}
                    timesteps: {type: integer}
                    disk_bytes: {type: integer, description: On the holders that are up.}
                    told_by: {type: array, items: {type: string}, description: Up to three holders that knew of it.}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/hidden-datasets/{id}:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    delete:
      summary: Delete a hidden dataset and all its blocks, for good (admin rights)
      responses: *done
  /v1/hidden-datasets/{id}/keep:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    post:
      summary: Show a hidden dataset again (admin rights)
      responses:
        "200":
          description: Its name, which is NAME-ID if another dataset has taken its own.
          content: {application/json: {schema: {type: object, properties: {name: {type: string}}}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/recovery:
    post:
      summary: Start rebuilding the catalog from the holders, as `dlvr recover` does (admin rights)
      description: After a known loss it gets nowhere until /v1/recovery/holders has been given the list.
      requestBody:
        required: false
        content:
          application/json:
            schema:
              type: object
              properties:
                prefer: {type: string, description: "Of rival contents or times, this holder's win."}
                describe:
                  type: object
                  description: For blocks of which no holder has a description. A warning gives their id.
                  required: [id, name, origin, spacing]
                  properties:
                    id: {type: string}
                    name: {type: string}
                    origin: {type: array, items: {type: number}, minItems: 3, maxItems: 3}
                    spacing: {type: array, items: {type: number}, minItems: 3, maxItems: 3}
      responses: &recovery
        "200":
          description: This gateway's latest run. Its `state` is `idle`, `running`, `done` or `failed`.
          content: {application/json: {schema: {type: object}}}
    get:
      summary: How that is getting on (admin rights)
      responses: *recovery
  /v1/recovery/holders:
    post:
      summary: Tell a catalog that was lost which holders the site has (admin rights)
      description: Nothing is served until each of them is heard or written off. All others are kept out.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                holders: {type: array, items: {type: string}}
                adopt:
                  type: array
                  items: {type: string}
                  description: These holders' folders, and the restored backup, are this cluster's.
                went_back: {type: boolean, description: "The catalog was lost, though nothing shows it."}
      responses: *done
  /v1/recovery/write-offs:
    post:
      summary: Stop waiting for holders, as `dlvr recover --write-off` does (admin rights)
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [holders]
              properties:
                holders: {type: array, items: {type: string}}
                power_cut:
                  type: boolean
                  description: No old image of the catalog was used, so they may lie in three groups.
                accept_loss: {type: boolean, deprecated: true, description: The same as power_cut.}
      responses: *done
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    name: {name: name, in: path, required: true, schema: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$"}}
    timestep: {name: timestep, in: path, required: true, schema: {type: integer, minimum: 0}}
    level: {name: level, in: query, schema: {type: integer, minimum: 0, maximum: 3, default: 0}}
    as_of:
      name: as_of
      in: query
      description: A revision of the catalog. A change to anything newer is a 409, whose `revision` is the present one.
      schema: {type: integer}
    dataset_id:
      name: dataset_id
      in: query
      description: The `id` of the dataset's description. The call fails if another dataset has taken its name.
      schema: {type: string}
  requestBodies:
    Request:
      required: true
      content: {application/json: {schema: {$ref: "#/components/schemas/Request"}, example: {dataset: nova}}}
  responses:
    Done:
      description: Done.
      content: {application/json: {schema: {type: object, properties: {status: {const: ok}}}}}
    Dataset:
      description: Its description.
      content: {application/json: {schema: {$ref: "#/components/schemas/Dataset"}}}
    Refusal:
      description: 400, 401, 403, 404, 409, 413, 429 or 503.
      content: {application/json: {schema: {$ref: "#/components/schemas/Notice"}}}
  schemas:
    Pair: {type: array, items: {type: number}, minItems: 2, maxItems: 2}
    Triple: {type: array, items: {type: number}, minItems: 3, maxItems: 3}
    Scale: {enum: [linear, log, symlog]}
    Corners:
      type: object
      required: [min, max]
      properties: {min: {$ref: "#/components/schemas/Triple"}, max: {$ref: "#/components/schemas/Triple"}}
    Surface:
      type: [number, object]
      required: [value]
      additionalProperties: false
      properties:
        value: {type: number}
        colour: {$ref: "#/components/schemas/Triple"}
        opacity: {type: number, exclusiveMinimum: 0, maximum: 1, default: 1}
        fill: {enum: [none, above, below], default: none}
    Notice:
      type: object
      required: [status, reason, message]
      properties:
        status: {enum: [refused, superseded]}
        reason:
          type: string
          description: >-
            Among others. 400: bad_request, bad_dataset, bad_block, bad_seq, bad_http. 401: no_token, bad_token.
            403: no_rights, bad_origin. 404: no_route.
            409: other_content, margins_differ, margins_unchecked, dataset_replaced, not_ready, not_recovered, sealed, outdated.
            413: too_large.
            429: too_many_frames, too_many_calls, too_many_bytes, too_many_blocks, too_many_streams,
            too_many_connections, too_many_unread_bytes, too_slow,
            gateway_full. 503: no_time, no_live_copy, recovering, unsettled, outcome_unknown,
            holder_busy; and from_memory or catalog_down, after which another gateway may know better.
        message: {type: string}
        retry_limit_ms: {type: integer}
        seq: {type: [integer, "null"], description: Only on a stream.}
    Request:
      type: object
      required: [dataset]
      additionalProperties: false
      properties:
        dataset: {type: string}
        timestep: {type: integer, minimum: 0}
        limit_ms: {type: integer, minimum: 100, maximum: 600000, default: 2000}
        width: {type: integer, minimum: 1, maximum: 4096}
        height: {type: integer, minimum: 1, maximum: 4096}
        camera: {oneOf: [{$ref: "#/components/schemas/Orbit"}, {$ref: "#/components/schemas/Camera"}]}
        transfer: {oneOf: [{$ref: "#/components/schemas/Style"}, {$ref: "#/components/schemas/Points"}]}
        clip: {$ref: "#/components/schemas/Corners"}
        cut:
          oneOf:
            - const: octant
            - type: object
              additionalProperties: false
              properties:
                octant: {oneOf: [{const: true}, {$ref: "#/components/schemas/Triple"}], description: "Signs, or true to face the camera."}
                centre: {$ref: "#/components/schemas/Triple"}
                box: {$ref: "#/components/schemas/Corners"}
                planes:
                  type: array
                  maxItems: 16
                  items:
                    type: object
                    required: [point, normal]
                    properties: {point: {$ref: "#/components/schemas/Triple"}, normal: {$ref: "#/components/schemas/Triple"}}
        surfaces:
          oneOf:
            - $ref: "#/components/schemas/Surface"
            - {type: array, maxItems: 16, items: {$ref: "#/components/schemas/Surface"}}
        lighting:
          type: object
          additionalProperties: false
          properties:
            direction: {$ref: "#/components/schemas/Triple"}
            ambient: {type: number, minimum: 0, maximum: 1, default: 0.3}
            diffuse: {type: number, minimum: 0, maximum: 1, default: 0.7}
            specular: {type: number, minimum: 0, maximum: 1, default: 0.2}
        colour_by:
          type: [string, object]
          required: [dataset]
          additionalProperties: false
          properties:
            dataset: {type: string}
            colormap: {type: string}
            scale: {$ref: "#/components/schemas/Scale"}
            range: {type: array, items: {type: number}, minItems: 2, maxItems: 2}
            linear_width: {type: number}
            points: {type: array, maxItems: 1024, items: {type: array, items: {type: number}, minItems: 4, maxItems: 4}}
        transparent: {type: boolean, default: false}
        background: {$ref: "#/components/schemas/Triple"}
        full_detail: {type: boolean, default: false, description: Aim at level 0. It implies every_ray and every_bit.}
        unchecked_margins: {type: boolean, default: false, description: Draw a timestep of 0.4.0 or earlier whose margins have yet to be compared.}
        every_ray: {type: boolean, default: false, description: The final frame has a ray for each pixel.}
        every_bit: {type: boolean, default: false, description: The final frame is drawn from unrounded voxels.}
        allow_smaller: {type: boolean, default: false, description: A PNG may have one pixel for each ray.}
        changes:
          description: Settings to change in the camera and the transfer function, in either form. All others are kept.
          type: object
          additionalProperties: false
          properties: {camera: {type: object}, transfer: {type: object}}
        for_timesteps:
          description: Only for /v1/resolve. The automatic choices suit these timesteps together.
          type: array
          minItems: 1
          maxItems: 16
          items: {type: integer, minimum: 0}
        seq: {type: integer, description: Required on a stream.}
    Reduction:
      type: object
      required: [kind, dataset]
      additionalProperties: false
      properties:
        kind: {enum: [statistics, profile, histogram, projection, slice]}
        axis: {oneOf: [{enum: [x, "y", z]}, {$ref: "#/components/schemas/Triple"}], default: z}
        up: {oneOf: [{enum: [x, "y", z]}, {$ref: "#/components/schemas/Triple"}]}
        centre: {$ref: "#/components/schemas/Triple"}
        width: {oneOf: [{type: number}, {type: array, items: {type: number}, minItems: 2, maxItems: 2}]}
        pixels: {oneOf: [{type: integer}, {type: array, items: {type: integer}, minItems: 2, maxItems: 2}]}
        depth: {type: number}
        tier: {type: integer, minimum: 0, description: 'For a picture of a refined dataset, the tier whose voxels give the size of the pixels.'}
        of: {enum: [integral, mean, max, min], default: integral}
        dataset: {type: string}
        dataset_id: {type: string}
        input_ids: {type: object, maxProperties: 9, additionalProperties: {type: string}, description: Ids by name.}
        left_out:
          type: array
          description: Pairs of a timestep and the blocks that are to count as missing. Needs allow_missing.
          items: {type: array, minItems: 2, maxItems: 2}
        skip: {type: integer, minimum: 0, default: 0, description: So many of the timesteps get no answer.}
        timestep: {type: integer, minimum: 0}
        timesteps: {oneOf: [{const: all}, {type: array, minItems: 1, items: {type: integer, minimum: 0}}]}
        level: {type: integer, minimum: 0, maximum: 3, default: 0}
        weight: {type: string, description: A dataset on the same grid.}
        box:
          type: object
          properties: {min: {$ref: "#/components/schemas/Triple"}, max: {$ref: "#/components/schemas/Triple"}}
        sphere:
          type: object
          required: [centre, radius]
          properties: {centre: {$ref: "#/components/schemas/Triple"}, radius: {type: number, exclusiveMinimum: 0}}
        where:
          type: array
          items: {type: object, properties: {dataset: {type: string}, min: {type: number}, max: {type: number}}}
        bins:
          type: array
          minItems: 1
          maxItems: 2
          items:
            type: object
            additionalProperties: false
            properties:
              by: {enum: [radius, x, "y", z, value]}
              dataset: {type: string}
              centre: {$ref: "#/components/schemas/Triple"}
              edges: {type: array, minItems: 2, maxItems: 8193, items: {type: number}}
              count: {type: integer, minimum: 1, maximum: 8192, default: 64}
              range: {$ref: "#/components/schemas/Pair"}
              scale: {enum: [linear, log]}
        allow_missing: {type: boolean, default: false}
        progress: {type: boolean, default: false}
        binary: {type: boolean, default: false, description: A picture's values follow each part's line as bytes.}
    Orbit:
      type: object
      minProperties: 1
      additionalProperties: false
      properties:
        azimuth_deg: {type: number, default: -60}
        elevation_deg: {type: number, default: 25}
        zoom: {type: number, exclusiveMinimum: 0, default: 1}
        focus: {$ref: "#/components/schemas/Triple"}
        lens: {enum: [perspective, orthographic]}
    Camera:
      type: object
      required: [position, target, up]
      oneOf: [{required: [fov_deg]}, {required: [ortho_height]}]
      additionalProperties: false
      properties:
        position: {$ref: "#/components/schemas/Triple"}
        target: {$ref: "#/components/schemas/Triple"}
        up: {$ref: "#/components/schemas/Triple"}
        fov_deg: {type: number, exclusiveMinimum: 0, exclusiveMaximum: 180}
        ortho_height: {type: number, exclusiveMinimum: 0}
    Style:
      type: object
      additionalProperties: false
      properties:
        scale: {$ref: "#/components/schemas/Scale"}
        range: {$ref: "#/components/schemas/Pair"}
        linear_width: {type: number, exclusiveMinimum: 0}
        colormap:
          type: string
          pattern: "^((viridis|inferno|magma|plasma|coolwarm|gr[ae]y)|#[0-9a-fA-F]{6}( #[0-9a-fA-F]{6}){1,255})(_r)?$"
        curve: {type: array, maxItems: 128, items: {$ref: "#/components/schemas/Pair"}}
        layers:
          oneOf:
            - {type: integer, minimum: 0, maximum: 32}
            - type: array
              maxItems: 32
              items:
                type: object
                required: [value]
                additionalProperties: false
                properties:
                  value: {type: number}
                  width: {type: number, default: 0.015}
                  opacity: {type: number, default: 1}
                  colour: {$ref: "#/components/schemas/Triple"}
        opacity: {type: number, minimum: 0, default: 1}
        unit_length: {type: number, exclusiveMinimum: 0}
    Points:
      type: object
      required: [scale, unit_length, points]
      additionalProperties: false
      properties:
        scale: {$ref: "#/components/schemas/Scale"}
        linear_width: {type: number, exclusiveMinimum: 0}
        opacity: {type: number, minimum: 0, default: 1}
        unit_length: {type: number, exclusiveMinimum: 0}
        points:
          description: "Each is [value, red, green, blue, opacity]."
          type: array
          minItems: 1
          maxItems: 1024
          items: {type: array, items: {type: number}, minItems: 5, maxItems: 5}
    Manifest:
      type: object
      required: [request, final, blocks, events]
      properties:
        shorthand:
          description: The camera and the transfer function as they were given, where that was not in full.
          type: object
          properties: {camera: {$ref: "#/components/schemas/Orbit"}, transfer: {type: object}}
        request: {$ref: "#/components/schemas/Request"}
        limited_by:
          description: What kept a final frame from full detail.
          type: object
          properties:
            cause: {enum: [limit, load, disk, link, gateway, failed_holders]}
        rays:
          description: How many were cast across and down. They are at most the request's width and height.
          type: array
          items: {type: integer, minimum: 1}
          minItems: 2
          maxItems: 2
        bits: {type: integer, minimum: 2, maximum: 22, description: The bits of mantissa that voxels were rounded to. Left out if none was.}
        data: {type: string, description: Identifies the timestep's voxels and where they lie.}
        dataset_id: {type: string, description: The id of the dataset that it was drawn from.}
        colour_dataset_id: {type: string, description: The same of the one that it is coloured by.}
        timestep_from_memory:
          type: boolean
          description: None was named, and the catalog did not say in time whether an earlier one is ready.
        seq: {type: integer}
        final: {type: boolean}
        blocks:
          type: object
          properties:
            id: {type: array, items: {type: integer}}
            part:
              description: Which eighth of the block each row is, or -1 for all of it. Left out if all blocks are whole.
              type: array
              items: {type: integer, minimum: -1, maximum: 7}
            score: {type: array, items: {type: number}}
            level: {type: array, items: {type: integer, minimum: -1, maximum: 3}}
        events:
          type: array
          items:
            type: object
            properties:
              kind: {enum: [timeout, failure]}
              holder: {type: string}
              level: {type: integer}
              blocks: {type: array, items: {type: integer}}
              parts:
                description: One for each of blocks. -1, like no list at all, stands for all of a block's listed parts.
                type: array
                items: {type: integer, minimum: -1, maximum: 7}
              sent_ms: {type: [integer, "null"]}
              ended_ms: {type: integer}
    Dataset:
      type: object
      required: [timesteps]
      anyOf: [{required: [shape, block]}, {required: [beside]}]
      additionalProperties: false
      properties:
        name: {type: string}
        shape: {type: array, items: {type: integer, minimum: 1}, minItems: 3, maxItems: 3}
        block: {enum: [16, 32, 64, 128, 256]}
        timesteps: {type: integer, minimum: 1}
        origin: {$ref: "#/components/schemas/Triple"}
        spacing: {$ref: "#/components/schemas/Triple"}
        field: {type: string}
        units: {type: string}
        length_units: {type: string}
        refined: {type: boolean, description: 'Each timestep has a tree of its own, and `shape` and `spacing` are those of tier 0. An answer leaves it out if it is false.'}
        periodic:
          description: The axes along which the volume repeats. An answer leaves it out if there are none.
          enum: ["", x, y, z, xy, xz, yz, xyz]
        time_units: {type: string}
        times: {type: array, items: {type: number}}
        conversion:
          description: How a loader made the values from those of its files. Later timesteps are held to it.
          type: object
          properties:
            field: {type: string}
            units: {type: string}
            scale: {type: number}
            offset: {type: number}
            flipped: {enum: ["", x, y, z, xy, xz, yz, xyz]}
            transposed: {type: boolean}
            axes: {enum: [zyx, xyz, yxz, yzx, xzy, zxy]}
            field_is_stated: {type: boolean, writeOnly: true, description: "The array is of the dataset's field, whatever its name."}
            turned_by_file: {type: boolean}
            fills: {type: array, items: {type: number}, maxItems: 65536}
        beside: {type: string, description: "A dataset whose holders it shares, and whose grid and times it has by default. A time of null is then that one's."}
        expression: {type: string, description: What it is derived as.}
        inputs: {type: array, items: {type: string}, description: The ids of that expression's datasets.}
        id: {type: string, readOnly: true}
        ready: {type: array, items: {type: integer}, readOnly: true}
        recovering: {type: boolean, readOnly: true, description: More timesteps may turn out to be ready.}
    Tree:
      type: object
      required: [split]
      properties:
        split: {type: string, pattern: "^[01]+$", description: 'A digit for each block, depth first, which is 1 if it is split. At most 262,144 are leaves.'}
    Histogram:
      type: object
      properties:
        scale: {$ref: "#/components/schemas/Scale"}
        range: {$ref: "#/components/schemas/Pair"}
        linear_width: {type: number}
        edges: {type: array, items: {type: number}}
        counts: {type: array, items: {type: number}}
        min: {type: number}
        max: {type: number}
        least_positive: {type: number}
        finite_voxels: {type: integer}
        no_data_voxels: {type: integer}
    User:
      type: object
      required: [name, rights]
      properties: {name: {type: string}, rights: {enum: [read, write, admin]}}
    Status:
      type: object
      properties:
        catalog_up: {type: boolean}
        recovering: {type: boolean, description: The catalog may lack saved data.}
        recovering_remark: {type: string, description: "For a person: what it waits for."}
        awaited_holders: {type: array, items: {type: string}}
        hidden_datasets: {type: integer, description: How many /v1/hidden-datasets lists.}
        catalog_members: {type: object, additionalProperties: {enum: [up, joining, damaged, down]}}
        catalog_seats: {type: integer, description: "The voters on etcd's own record, or 0 if no member has told yet."}
        catalog_room:
          type: object
          properties:
            used_bytes: {type: integer}
            limit_bytes: {type: integer}
            full: {type: boolean, description: New datasets and uploads are refused.}
        policy: {type: object, description: This gateway's policy keys.}
        certificates_expire:
          type: object
          description: In seconds since 1970, for this gateway and for the holders and catalog members that it reaches.
          additionalProperties: {type: integer}
        datasets_by_name:
          type: object
          additionalProperties:
            type: object
            properties:
              timesteps: {type: integer}
              ready_timesteps: {type: integer}
              disk_bytes: {type: integer, description: All copies and regions on the holders that answer.}
              coarse_copies: {type: integer}
              coarse_copies_wanted: {type: integer}
        datasets: {type: integer}
        blocks: {type: integer}
        blocks_counted: {type: boolean, description: False while the gateway has read only part of the catalog.}
        gateways: {type: array, items: {type: string}}
        gateways_by_name: {type: object, additionalProperties: {type: string}}
        holders:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              group: {type: string}
              address: {type: string}
              state: {enum: [up, slow, down]}
              draining: {type: boolean}
              revoked: {type: boolean, description: "It is shut out for good, as by the end of its drain."}
              speed: {type: number}
              usual_speed: {type: number}
              free_bytes: {type: integer}
              used_bytes: {type: integer}
              copies: {type: integer}
              part_time: {type: boolean, description: "Its owner says so, or it has been away repeatedly."}
              grace_s: {type: number, description: How long it may be absent before its copies are made again.}
        repair:
          type: object
          properties:
            director: {type: string}
            blocks_short: {type: integer}
            blocks_unreadable: {type: integer}
            copies_to_make: {type: integer}
            copies_to_move: {type: integer, description: "To holders that are far below their share, once there are none to make."}
            copies_made: {type: integer, description: "Or moved, since there were last none of either."}
            seconds_left: {type: number, description: "For the copies to make, or else for those to move."}
            blocks_short_for_now: {type: integer, description: Those of blocks_short that only wait for part-time holders.}
            blocks_without_steady_copy: {type: integer, description: Blocks that only part-time holders have.}
            copies_stuck: {type: integer, description: Copies that no holder can take.}
            current: {type: boolean, description: "If false, there may be more than these figures say."}
