openapi: 3.0.3
info:
  title: gitfleet REST API
  version: "1"
  description: |
    Every node serves every endpoint. The Content-Type of a request is ignored. Unknown JSON
    fields and query parameters are rejected. Git smart HTTP is at /{namespace}/{name}.git.
    With the header X-Gitfleet-Repository-Id, a request gets 404 if the repository in its path, or
    the repo of a new token, has another id. A purge also finds a deleted repository by that id. A restore does not take that header.
security:
  - token: []
paths:
  /v1/repos:
    post:
      operationId: createRepository
      summary: Create an empty repository
      parameters:
        - { $ref: "#/components/parameters/IdempotencyKey" }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/CreateRequest" } } }
      responses:
        "201":
          description: The repository and a token for it.
          content: { application/json: { schema: { $ref: "#/components/schemas/Repository" } } }
        default: { $ref: "#/components/responses/Error" }
    get:
      operationId: listRepositories
      summary: List repositories in name order
      parameters:
        - { name: namespace, in: query, description: "By default, every namespace that the token covers.", schema: { type: string } }
        - { name: prefix, in: query, description: "Only repositories whose full name starts with this text are listed.", schema: { type: string } }
        - { name: label, in: query, description: "KEY=VALUE. Only repositories with every given label are listed.", schema: { type: array, items: { type: string } } }
        - { name: allow_incomplete, in: query, description: "Continue without the shards that do not answer within 3 s, instead of failing.", schema: { type: boolean } }
        - { $ref: "#/components/parameters/Cursor" }
        - { $ref: "#/components/parameters/Limit" }
      responses:
        "200":
          description: One page.
          content: { application/json: { schema: { $ref: "#/components/schemas/RepositoryList" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/repos/{namespace}/{name}:
    parameters:
      - { $ref: "#/components/parameters/Namespace" }
      - { $ref: "#/components/parameters/Name" }
    get:
      operationId: getRepository
      summary: Get a repository
      responses:
        "200":
          description: The repository.
          content: { application/json: { schema: { $ref: "#/components/schemas/Repository" } } }
        default: { $ref: "#/components/responses/Error" }
    patch:
      operationId: updateRepository
      summary: Change the settings of a repository
      parameters:
        - { $ref: "#/components/parameters/IdempotencyKey" }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/UpdateRequest" } } }
      responses:
        "200":
          description: The changed repository.
          content: { application/json: { schema: { $ref: "#/components/schemas/Repository" } } }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: deleteRepository
      summary: Delete a repository
      parameters:
        - { name: purge, in: query, description: "Delete without a restore window, or end the window of a deleted repository. Needs a namespace token.", schema: { type: boolean } }
        - { name: if_unwritten, in: query, description: "Delete without a restore window, but answer 409 for a fork or a repository that has ever had a ref.", schema: { type: boolean } }
        - { $ref: "#/components/parameters/IdempotencyKey" }
      responses:
        "204":
          description: The name is free. Forks are not affected.
        default: { $ref: "#/components/responses/Error" }
  /v1/repos/{namespace}/{name}/labels/{key}:
    parameters:
      - { $ref: "#/components/parameters/Namespace" }
      - { $ref: "#/components/parameters/Name" }
      - { name: key, in: path, required: true, description: "The key of the label.", schema: { type: string } }
    put:
      operationId: setLabel
      summary: Set one label and keep the others
      parameters:
        - { $ref: "#/components/parameters/IdempotencyKey" }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/LabelRequest" } } }
      responses:
        "200":
          description: The repository.
          content: { application/json: { schema: { $ref: "#/components/schemas/Repository" } } }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: deleteLabel
      summary: Remove one label and keep the others
      parameters:
        - { $ref: "#/components/parameters/IdempotencyKey" }
      responses:
        "204": { description: The repository does not have the label. }
        default: { $ref: "#/components/responses/Error" }
  /v1/repos/{namespace}/{name}/restore:
    parameters:
      - { $ref: "#/components/parameters/Namespace" }
      - { $ref: "#/components/parameters/Name" }
    post:
      operationId: restoreRepository
      summary: Restore the newest deleted or expired repository of this name
      parameters:
        - { $ref: "#/components/parameters/IdempotencyKey" }
      requestBody:
        content: { application/json: { schema: { $ref: "#/components/schemas/RestoreRequest" } } }
      responses:
        "200":
          description: The repository, with its earlier id, refs and feed.
          content: { application/json: { schema: { $ref: "#/components/schemas/Repository" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/repos/{namespace}/{name}/gc:
    parameters:
      - { $ref: "#/components/parameters/Namespace" }
      - { $ref: "#/components/parameters/Name" }
    post:
      operationId: collectGarbage
      summary: Remove the objects that no ref reaches
      description: It takes time in proportion to the packs that it rewrites.
      parameters:
        - { $ref: "#/components/parameters/IdempotencyKey" }
      requestBody:
        content: { application/json: { schema: { $ref: "#/components/schemas/GarbageCollectionRequest" } } }
      responses:
        "200":
          description: The removed objects are no longer readable in the repository.
          content: { application/json: { schema: { $ref: "#/components/schemas/GarbageCollection" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/repos/{namespace}/{name}/forks:
    parameters:
      - { $ref: "#/components/parameters/Namespace" }
      - { $ref: "#/components/parameters/Name" }
    get:
      operationId: listForks
      summary: List the direct forks that the token may list
      parameters:
        - { $ref: "#/components/parameters/Cursor" }
        - { $ref: "#/components/parameters/Limit" }
      responses:
        "200":
          description: One page, which may be short although another follows.
          content: { application/json: { schema: { $ref: "#/components/schemas/RepositoryList" } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: forkRepository
      summary: Fork a repository
      parameters:
        - { $ref: "#/components/parameters/IdempotencyKey" }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/ForkRequest" } } }
      responses:
        "201":
          description: The readable fork and a token for it.
          content: { application/json: { schema: { $ref: "#/components/schemas/Repository" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/repos/{namespace}/{name}/prewarm:
    parameters:
      - { $ref: "#/components/parameters/Namespace" }
      - { $ref: "#/components/parameters/Name" }
    post:
      operationId: prewarmClones
      summary: Prepare the depth-1 clones of forks at the commits
      description: It changes nothing, and can take minutes. A prepared clone expires after 3 minutes without use.
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/PrewarmRequest" } } }
      responses:
        "204": { description: The clones are prepared. }
        default: { $ref: "#/components/responses/Error" }
  /v1/repos/{namespace}/{name}/placement:
    parameters:
      - { $ref: "#/components/parameters/Namespace" }
      - { $ref: "#/components/parameters/Name" }
    get:
      operationId: getPlacement
      summary: Get the nodes that store a repository
      responses:
        "200":
          description: The owner and the replicas.
          content: { application/json: { schema: { $ref: "#/components/schemas/Placement" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/repos/{namespace}/{name}/refs:
    parameters:
      - { $ref: "#/components/parameters/Namespace" }
      - { $ref: "#/components/parameters/Name" }
    get:
      operationId: listRefs
      summary: List refs in byte order
      parameters:
        - { name: prefix, in: query, description: "The start of a full ref name.", schema: { type: string } }
        - { $ref: "#/components/parameters/Cursor" }
        - { $ref: "#/components/parameters/Limit" }
      responses:
        "200":
          description: One page.
          content: { application/json: { schema: { $ref: "#/components/schemas/RefList" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/repos/{namespace}/{name}/refs/{ref}:
    parameters:
      - { $ref: "#/components/parameters/Namespace" }
      - { $ref: "#/components/parameters/Name" }
      - { name: ref, in: path, required: true, description: "A ref name such as heads/main or refs/tags/v1.", schema: { type: string } }
    put:
      operationId: setRef
      summary: Create or move a ref
      parameters:
        - { $ref: "#/components/parameters/IdempotencyKey" }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/RefRequest" } } }
      responses:
        "200":
          description: The moved ref.
          content: { application/json: { schema: { $ref: "#/components/schemas/Ref" } } }
        "201":
          description: The created ref.
          content: { application/json: { schema: { $ref: "#/components/schemas/Ref" } } }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: deleteRef
      summary: Delete a ref
      parameters:
        - { $ref: "#/components/parameters/IdempotencyKey" }
        - { name: expected_id, in: query, required: true, description: "The full id that the ref must have.", schema: { type: string } }
      responses:
        "204":
          description: The ref is deleted.
        default: { $ref: "#/components/responses/Error" }
  /v1/repos/{namespace}/{name}/merges:
    parameters:
      - { $ref: "#/components/parameters/Namespace" }
      - { $ref: "#/components/parameters/Name" }
    post:
      operationId: createMerge
      summary: Bring a commit of this or another repository onto a branch
      parameters:
        - { $ref: "#/components/parameters/IdempotencyKey" }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/MergeRequest" } } }
      responses:
        "201":
          description: The tip of the branch, which is durable.
          content: { application/json: { schema: { $ref: "#/components/schemas/Merge" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/repos/{namespace}/{name}/commits:
    parameters:
      - { $ref: "#/components/parameters/Namespace" }
      - { $ref: "#/components/parameters/Name" }
    get:
      operationId: listCommits
      summary: List commits in the order of git log
      parameters:
        - { $ref: "#/components/parameters/Revision" }
        - { name: base, in: query, description: "Omit this revision and its ancestors, as in git log BASE..REF.", schema: { type: string } }
        - { name: first_parent, in: query, description: "Follow only first parents.", schema: { type: boolean } }
        - { $ref: "#/components/parameters/Cursor" }
        - { $ref: "#/components/parameters/Limit" }
      responses:
        "200":
          description: One page.
          content: { application/json: { schema: { $ref: "#/components/schemas/CommitList" } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: createCommit
      summary: Commit file changes to a branch
      parameters:
        - { $ref: "#/components/parameters/IdempotencyKey" }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/CommitRequest" } } }
      responses:
        "201":
          description: The commit, which is durable and at the tip of the branch.
          content: { application/json: { schema: { $ref: "#/components/schemas/Commit" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/repos/{namespace}/{name}/commits/{ref}:
    parameters:
      - { $ref: "#/components/parameters/Namespace" }
      - { $ref: "#/components/parameters/Name" }
      - { name: ref, in: path, required: true, description: "A branch, tag, full ref name or commit id.", schema: { type: string } }
    get:
      operationId: getCommit
      summary: Get a commit
      responses:
        "200":
          description: The commit.
          content: { application/json: { schema: { $ref: "#/components/schemas/Commit" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/repos/{namespace}/{name}/tree:
    parameters:
      - { $ref: "#/components/parameters/Namespace" }
      - { $ref: "#/components/parameters/Name" }
    get:
      operationId: getTree
      summary: List a directory
      parameters:
        - { name: recursive, in: query, description: "List the files at any depth, named by their paths from the directory.", schema: { type: boolean } }
        - { $ref: "#/components/parameters/Revision" }
        - { $ref: "#/components/parameters/Path" }
        - { $ref: "#/components/parameters/Cursor" }
        - { $ref: "#/components/parameters/Limit" }
      responses:
        "200":
          description: One page.
          content: { application/json: { schema: { $ref: "#/components/schemas/Tree" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/repos/{namespace}/{name}/raw:
    parameters:
      - { $ref: "#/components/parameters/Namespace" }
      - { $ref: "#/components/parameters/Name" }
    get:
      operationId: getRawFile
      summary: Download a file
      parameters:
        - { $ref: "#/components/parameters/Revision" }
        - { $ref: "#/components/parameters/Path" }
        - { name: lfs, in: query, description: "Returns the content of each Git LFS object instead of its pointer. A missing object gets 404.", schema: { type: boolean } }
        - { name: Range, in: header, description: "One range of bytes, such as bytes=0-1023.", schema: { type: string } }
        - { name: If-Range, in: header, description: "An ETag. If the file has another one, Range is ignored.", schema: { type: string } }
        - { name: If-None-Match, in: header, description: "The ETags of the copies that the caller has.", schema: { type: string } }
      responses:
        "200":
          description: The content, or the target of a symbolic link.
          headers:
            ETag: { description: "The quoted id of the blob, with the suffix -lfs for the content of an LFS object.", schema: { type: string } }
          content: { text/plain: {}, application/octet-stream: {} }
        "206":
          description: The bytes that Range selects.
          content: { application/octet-stream: {} }
        "304": { description: If-None-Match has the ETag of the file. }
        "416": { $ref: "#/components/responses/Error" }
        default: { $ref: "#/components/responses/Error" }
  /v1/repos/{namespace}/{name}/compare:
    parameters:
      - { $ref: "#/components/parameters/Namespace" }
      - { $ref: "#/components/parameters/Name" }
    get:
      operationId: compareCommits
      summary: List the files that differ between two commits
      parameters:
        - { name: base, in: query, description: "The old revision. By default, the fork point.", schema: { type: string } }
        - { name: head, in: query, description: "The new revision. By default, the default branch.", schema: { type: string } }
        - { $ref: "#/components/parameters/ComparedPath" }
        - { $ref: "#/components/parameters/MergeBase" }
        - { $ref: "#/components/parameters/Cursor" }
        - { $ref: "#/components/parameters/Limit" }
      responses:
        "200":
          description: One page.
          content: { application/json: { schema: { $ref: "#/components/schemas/Comparison" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/repos/{namespace}/{name}/diff:
    parameters:
      - { $ref: "#/components/parameters/Namespace" }
      - { $ref: "#/components/parameters/Name" }
    get:
      operationId: getDiff
      summary: Get the patch between two commits
      parameters:
        - { name: base, in: query, description: "The old revision. By default, the fork point.", schema: { type: string } }
        - { name: head, in: query, description: "The new revision. By default, the default branch.", schema: { type: string } }
        - { $ref: "#/components/parameters/ComparedPath" }
        - { $ref: "#/components/parameters/MergeBase" }
      responses:
        "200":
          description: A streamed patch for git apply, with renames and binary files.
          content: { text/plain: {} }
        default: { $ref: "#/components/responses/Error" }
  /v1/repos/{namespace}/{name}/search:
    parameters:
      - { $ref: "#/components/parameters/Namespace" }
      - { $ref: "#/components/parameters/Name" }
    get:
      operationId: searchText
      summary: List the matching lines of the text files of a commit
      parameters:
        - { name: q, in: query, required: true, description: "The text to find.", schema: { type: string } }
        - { name: regex, in: query, description: "Read q as an RE2 regular expression.", schema: { type: boolean } }
        - { name: ignore_case, in: query, description: "Match letters of either case.", schema: { type: boolean } }
        - { $ref: "#/components/parameters/Revision" }
        - { $ref: "#/components/parameters/Path" }
        - { $ref: "#/components/parameters/Cursor" }
        - { $ref: "#/components/parameters/Limit" }
      responses:
        "200":
          description: One page, which may be short although another follows.
          content: { application/json: { schema: { $ref: "#/components/schemas/SearchResult" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/repos/{namespace}/{name}/archive:
    parameters:
      - { $ref: "#/components/parameters/Namespace" }
      - { $ref: "#/components/parameters/Name" }
    get:
      operationId: getArchive
      summary: Download a directory as tar.gz
      parameters:
        - { $ref: "#/components/parameters/Revision" }
        - { $ref: "#/components/parameters/Path" }
        - { name: prefix, in: query, description: "Precedes each path, as in git archive --prefix. End it with a slash for a top-level directory.", schema: { type: string } }
        - { name: lfs, in: query, description: "Returns the content of each Git LFS object instead of its pointer. A missing object gets 404.", schema: { type: boolean } }
      responses:
        "200":
          description: The streamed archive.
          content: { application/gzip: {} }
        default: { $ref: "#/components/responses/Error" }
  /v1/repos/{namespace}/{name}/events:
    parameters:
      - { $ref: "#/components/parameters/Namespace" }
      - { $ref: "#/components/parameters/Name" }
    get:
      operationId: streamEvents
      summary: Follow ref updates as server-sent events
      parameters:
        - { name: cursor, in: query, description: "Start after this event. 0 is the beginning. By default, now.", schema: { type: string } }
        - { name: Last-Event-ID, in: header, description: "Overrides cursor.", schema: { type: string } }
      responses:
        "200":
          description: A ready event, then ref_update events, each with a RefEvent as data. A failure event has an ErrorResponse and ends the stream.
          content: { text/event-stream: {} }
        default: { $ref: "#/components/responses/Error" }
  /v1/namespaces/{namespace}/events:
    parameters:
      - { $ref: "#/components/parameters/Namespace" }
    get:
      operationId: streamNamespaceEvents
      summary: Follow the changes of the repositories of a namespace
      parameters:
        - { name: cursor, in: query, description: "Start after this event. 0 is the oldest retained event. By default, now.", schema: { type: string } }
        - { name: partition, in: query, description: "I/N selects the I-th of N disjoint sets of repositories, counted from 0. N is at most 1024. A cursor is valid only for its own partition.", schema: { type: string } }
        - { name: ref_prefix, in: query, description: "Report only the updates of refs that start with this.", schema: { type: string } }
        - { name: types, in: query, description: "Any of ref_update (the default), repo_created, repo_deleted and repo_expired, separated by commas.", schema: { type: string } }
        - { name: Last-Event-ID, in: header, description: "Overrides cursor.", schema: { type: string } }
      responses:
        "200":
          description: The events of a repository's feed, with type, repo, repo_id and labels. With a filter, a progress event has a cursor after the omitted events.
          content: { text/event-stream: {} }
        default: { $ref: "#/components/responses/Error" }
  /v1/namespaces/{namespace}/audit:
    parameters:
      - { $ref: "#/components/parameters/Namespace" }
    get:
      operationId: listAuditRecords
      summary: List the audit records of a namespace from the last 72 hours
      parameters:
        - { name: cursor, in: query, schema: { type: string }, description: "The next_cursor of a page or the cursor of a record. Without it, the page starts at the oldest record." }
        - { $ref: "#/components/parameters/Limit" }
      responses:
        "200":
          description: One page, oldest first.
          content: { application/json: { schema: { $ref: "#/components/schemas/AuditPage" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/namespaces/{namespace}/object-search:
    parameters:
      - { $ref: "#/components/parameters/Namespace" }
    post:
      operationId: searchObjects
      summary: Find the live and restorable repositories that have one of the objects
      description: It changes nothing. Each page searches up to limit names. Only the admin token finds the objects that are hidden from a fork.
      parameters:
        - { $ref: "#/components/parameters/Cursor" }
        - { $ref: "#/components/parameters/Limit" }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/ObjectSearchRequest" } } }
      responses:
        "200":
          description: One page, which may be empty although another follows.
          content: { application/json: { schema: { $ref: "#/components/schemas/ObjectSearchPage" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/namespaces/{namespace}:
    parameters:
      - { $ref: "#/components/parameters/Namespace" }
    get:
      operationId: getNamespaceUsage
      summary: Get the disk space of one copy of a namespace
      responses:
        "200":
          description: The usage.
          content: { application/json: { schema: { $ref: "#/components/schemas/NamespaceUsage" } } }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: deleteNamespace
      summary: Delete repositories of a namespace for a few seconds
      parameters:
        - { name: force, in: query, description: "Also delete the repositories that have read_only or deny_force_push.", schema: { type: boolean } }
        - { name: purge, in: query, description: "Delete without a restore window, and end the windows of the deleted repositories.", schema: { type: boolean } }
        - { $ref: "#/components/parameters/IdempotencyKey" }
      responses:
        "200":
          description: Repeat with a new Idempotency-Key while has_more is true.
          content: { application/json: { schema: { $ref: "#/components/schemas/NamespaceDeletion" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/tokens:
    post:
      operationId: createToken
      summary: Mint a token
      parameters:
        - { $ref: "#/components/parameters/IdempotencyKey" }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/TokenRequest" } } }
      responses:
        "201":
          description: The token, which expires no later than that of the caller.
          content: { application/json: { schema: { $ref: "#/components/schemas/Token" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/tokens/{id}:
    parameters:
      - { name: id, in: path, required: true, description: "A token id, or self.", schema: { type: string } }
    delete:
      operationId: revokeToken
      summary: Revoke a token and the tokens derived from it
      parameters:
        - { name: keep_derived, in: query, description: "Keep the tokens that it obtained by creating, forking or minting.", schema: { type: boolean } }
        - { $ref: "#/components/parameters/IdempotencyKey" }
      responses:
        "204":
          description: No node accepts the token.
        default: { $ref: "#/components/responses/Error" }
  /v1/backup/{operation}:
    post:
      operationId: callBackupOperation
      summary: Read or import stored layers for `gitfleet backup`
      description: It needs the admin token, and every operation is safe to repeat. docs/formats.md describes the binary messages, and the version that the Content-Type must declare.
      parameters:
        - name: operation
          in: path
          required: true
          schema: { type: string, enum: [list-records, export-layer, read-extent, begin-import, import-step, finish-import, release-import, list-revocations, restore-revocations, describe-ancestor, describe-cluster, link-fork] }
      requestBody:
        content: { application/vnd.gitfleet.backup.v1: { schema: { type: string, format: binary } } }
      responses:
        "200":
          description: The result of the operation.
          content: { application/vnd.gitfleet.backup.v1: { schema: { type: string, format: binary } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/cluster:
    get:
      operationId: getCluster
      summary: Get nodes and shard health
      responses:
        "200":
          description: The state of the cluster.
          content: { application/json: { schema: { $ref: "#/components/schemas/Cluster" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/cluster/audit:
    get:
      operationId: listClusterAuditRecords
      summary: List the audit records of the last 72 hours that belong to no namespace
      parameters:
        - { name: cursor, in: query, schema: { type: string }, description: "The next_cursor of a page or the cursor of a record. Without it, the page starts at the oldest record." }
        - { $ref: "#/components/parameters/Limit" }
      responses:
        "200":
          description: One page, oldest first.
          content: { application/json: { schema: { $ref: "#/components/schemas/AuditPage" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/cluster/traffic:
    get:
      operationId: getTraffic
      summary: Get request counters and the busiest repositories
      responses:
        "200":
          description: Cumulative counters of each reachable node.
          content: { application/json: { schema: { $ref: "#/components/schemas/Traffic" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/cluster/nodes/{node}:
    parameters:
      - { $ref: "#/components/parameters/Node" }
    delete:
      operationId: removeNode
      summary: Remove a node
      parameters:
        - { name: accept_data_loss, in: query, description: "Bans the disk of the node, resumes the shards that wait for it, and loses the writes that only it stores. Without it, such shards cause a 409.", schema: { type: boolean } }
        - { $ref: "#/components/parameters/IdempotencyKey" }
      responses:
        "204":
          description: The node is no longer a member.
        default: { $ref: "#/components/responses/Error" }
  /v1/cluster/nodes/{node}/drain:
    parameters:
      - { $ref: "#/components/parameters/Node" }
    post:
      operationId: drainNode
      summary: Move every replica off a node
      parameters:
        - { $ref: "#/components/parameters/IdempotencyKey" }
      responses:
        "202":
          description: The drain has started. It is complete when the state of the node is drained.
        default: { $ref: "#/components/responses/Error" }
  /v1/cluster/nodes/{node}/maintenance:
    parameters:
      - { $ref: "#/components/parameters/Node" }
    post:
      operationId: setMaintenance
      summary: Move the leaderships off a node, and defer the repair of its replicas
      parameters:
        - { name: duration_seconds, in: query, required: true, description: "At most 604800. 0 ends the maintenance.", schema: { type: integer } }
        - { $ref: "#/components/parameters/IdempotencyKey" }
      responses:
        "202":
          description: The maintenance has begun or ended. The node can stop without a failover once its leader_count is 0.
        default: { $ref: "#/components/responses/Error" }
  /v1/cluster/force-recover:
    post:
      operationId: forceRecover
      summary: Continue every shard without the lost nodes, and ban their disks
      parameters:
        - { name: lost, in: query, required: true, description: "The names of the nodes, separated by commas.", schema: { type: string } }
        - { name: survivors, in: query, required: true, description: "The number of nodes that are running on their own disks.", schema: { type: integer, minimum: 1 } }
        - { name: accept_data_loss, in: query, required: true, description: "Must be true.", schema: { type: boolean } }
        - { $ref: "#/components/parameters/IdempotencyKey" }
      responses:
        "200":
          description: Writes that only the lost nodes stored are lost. The request is refused with 409 if another node does not answer, or if the serving node knows fewer survivors.
          content: { application/json: { schema: { $ref: "#/components/schemas/RecoveryResult" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/cluster/shards/{shard}/recreate:
    parameters:
      - { name: shard, in: path, required: true, description: "0 is the system shard.", schema: { type: integer } }
    post:
      operationId: recreateShard
      summary: Recreate a shard empty after the loss of all its replicas
      parameters:
        - { name: survivors, in: query, description: "The number of running nodes, including those on empty disks. It is required if shard 0 has no leader.", schema: { type: integer, minimum: 1 } }
        - { $ref: "#/components/parameters/IdempotencyKey" }
      responses:
        "204":
          description: The shard has a leader and no repository. The request is refused with 409 if a replica has data, a node that is not lost does not answer, or the serving node knows fewer survivors.
        default: { $ref: "#/components/responses/Error" }
  /v1/openapi.yaml:
    get:
      operationId: getOpenAPI
      summary: Get this document
      security: []
      responses:
        "200":
          description: This document.
          content: { application/yaml: {} }
        default: { $ref: "#/components/responses/Error" }
  /healthz:
    get:
      operationId: getHealth
      summary: Check liveness
      security: []
      responses:
        "200":
          description: The process is running.
          content: { text/plain: {} }
        default: { $ref: "#/components/responses/Error" }
  /readyz:
    get:
      operationId: getReadiness
      summary: Check readiness
      security: []
      responses:
        "200":
          description: The node can serve requests.
          content: { text/plain: {} }
        default: { $ref: "#/components/responses/Error" }
  /metrics:
    get:
      operationId: getMetrics
      summary: Get the metrics of this node
      security: []
      responses:
        "200":
          description: Prometheus text format.
          content: { text/plain: {} }
        default: { $ref: "#/components/responses/Error" }
components:
  securitySchemes:
    token: { type: http, scheme: bearer }
  parameters:
    Namespace: { name: namespace, in: path, required: true, schema: { $ref: "#/components/schemas/NamePart" } }
    Name: { name: name, in: path, required: true, schema: { $ref: "#/components/schemas/NamePart" } }
    Node: { name: node, in: path, required: true, description: "The name of a node.", schema: { type: string } }
    Revision: { name: ref, in: query, description: "A branch, tag, full ref name or commit id. By default, the default branch.", schema: { type: string } }
    Path: { name: path, in: query, description: "A path from the root of the repository.", schema: { type: string } }
    ComparedPath: { name: path, in: query, description: "Compare only this file or directory. It has no wildcards.", schema: { type: string } }
    MergeBase: { name: merge_base, in: query, description: "Start at the merge base of base and head, as in git diff BASE...HEAD.", schema: { type: boolean } }
    Cursor: { name: cursor, in: query, description: "The next_cursor of the previous page.", schema: { type: string } }
    Limit: { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: A repeat with the same token and key returns the first result.
      schema: { type: string }
  responses:
    Error:
      description: 429 and 503 mean that nothing was applied. 504 means that the outcome is unknown.
      headers:
        Retry-After: { description: Seconds to wait after 429 or 503., schema: { type: integer } }
        X-Request-Id: { description: Identifies the request in the log of the node., schema: { type: string } }
      content: { application/json: { schema: { $ref: "#/components/schemas/ErrorResponse" } } }
  schemas:
    NamePart: { type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,99}$" }
    ObjectID: { type: string, pattern: "^[0-9a-f]{40}([0-9a-f]{24})?$" }
    RequireLFSObjects: { type: boolean, description: "Rejects a write that adds a pointer to an LFS object that the repository lacks. Unless it is set, the first LFS upload turns it on, and a fork has the value of its parent." }
    Landing: { type: string, enum: [merge, rebase], description: "How a push to refs/land/BRANCH is combined with a branch that has moved. By default merge, and in a fork the value of its parent." }
    MaxBytes: { type: integer, format: int64, minimum: 0, description: "The limit on size_bytes plus 64 bytes and the name of each ref that is not inherited. In a request, 0 selects the cluster's default." }
    Labels: { type: object, maxProperties: 16, additionalProperties: { type: string, maxLength: 256, description: "At most 256 bytes of UTF-8." } }
    ReadRepos: { type: array, maxItems: 32, items: { type: string }, description: "Further repositories that the token may read. A namespace write token may also fork them." }
    PushRepos: { type: array, maxItems: 32, items: { type: string }, description: "Further repositories that the token may read and push to, such as submodules. Requires push or write access." }
    ReadNamespaces: { type: array, maxItems: 32, items: { type: string }, description: "Further namespaces that a namespace token may read. With write access it may also fork their repositories into its own." }
    MaxForks: { type: integer, format: int64, description: "How many forks a repository write token and the tokens derived from it may create in all. By default 16 for the token of a fork or of a repository with max_bytes, and otherwise unlimited." }
    PushRefs: { type: array, maxItems: 32, items: { type: string }, description: "The only refs that the token may change, such as refs/heads/agent-7/*. A final * matches any suffix, and an empty list allows none. By default, those that the caller may change." }
    TokenLabel: { type: string, maxLength: 100, description: "Names the token's holder in ref events and in the audit log. At most 100 bytes of UTF-8." }
    ErrorResponse:
      type: object
      additionalProperties: false
      required: [error]
      properties:
        error: { $ref: "#/components/schemas/Error" }
    Error:
      type: object
      additionalProperties: false
      required: [code, message, retryable]
      properties:
        code: { type: string, enum: [invalid, unauthenticated, forbidden, not_found, method_not_allowed, name_exists, conflict, merge_conflict, limit_exceeded, overloaded, internal, unavailable, outcome_unknown] }
        message: { type: string }
        retryable: { type: boolean }
        current_tip: { $ref: "#/components/schemas/ObjectID" }
        paths: { type: array, items: { type: string }, description: "Up to 100 paths of a merge_conflict." }
        paths_base64: { type: array, items: { type: string, format: byte }, description: "The exact form of each of paths, present only if one is not UTF-8." }
    Repository:
      type: object
      additionalProperties: false
      required: [id, name, default_branch, parent, parent_id, remote, created_at, expires_at, last_push_at, object_format, read_only, deny_force_push, size_bytes, inherited_bytes]
      properties:
        id: { type: string }
        name: { type: string }
        default_branch: { type: string }
        parent: { type: string, nullable: true }
        parent_id: { type: string, nullable: true }
        remote: { type: string, description: "The Git URL, without credentials." }
        created_at: { type: string, format: date-time }
        expires_at: { type: string, format: date-time, nullable: true }
        last_push_at: { type: string, format: date-time, nullable: true }
        object_format: { type: string, enum: [sha1, sha256] }
        read_only: { type: boolean }
        deny_force_push: { type: boolean }
        landing: { $ref: "#/components/schemas/Landing" }
        require_lfs_objects: { $ref: "#/components/schemas/RequireLFSObjects" }
        max_bytes: { $ref: "#/components/schemas/MaxBytes" }
        labels: { $ref: "#/components/schemas/Labels" }
        size_bytes: { type: integer, format: int64, description: "One copy of its own packs and LFS objects." }
        inherited_bytes: { type: integer, format: int64, description: "The packs shared with ancestors." }
        token: { type: string, description: "Returned by create and fork." }
        token_expires_at: { type: string, format: date-time }
    RepositoryList:
      type: object
      additionalProperties: false
      required: [repos, next_cursor]
      properties:
        repos: { type: array, items: { $ref: "#/components/schemas/Repository" } }
        next_cursor: { type: string, nullable: true }
        incomplete: { type: boolean, description: "Present and true if the page may lack the repositories of unavailable_shards." }
        unavailable_shards: { type: array, items: { type: integer } }
    CreateRequest:
      type: object
      additionalProperties: false
      required: [name]
      properties:
        name: { type: string, description: "namespace/name" }
        default_branch: { type: string, description: "By default, the first pushed branch." }
        ttl_seconds: { type: integer, format: int64 }
        object_format: { type: string, enum: [sha1, sha256], description: "By default, that of the first push." }
        deny_force_push: { type: boolean }
        landing: { $ref: "#/components/schemas/Landing" }
        require_lfs_objects: { $ref: "#/components/schemas/RequireLFSObjects" }
        max_bytes: { $ref: "#/components/schemas/MaxBytes" }
        labels: { $ref: "#/components/schemas/Labels" }
        access: { type: string, enum: [read, push, write], description: "The access of the returned token. By default, write." }
        read_repos: { $ref: "#/components/schemas/ReadRepos" }
        push_repos: { $ref: "#/components/schemas/PushRepos" }
        push_refs: { $ref: "#/components/schemas/PushRefs" }
        max_forks: { $ref: "#/components/schemas/MaxForks" }
        token_label: { $ref: "#/components/schemas/TokenLabel" }
    ForkRequest:
      type: object
      additionalProperties: false
      required: [name]
      properties:
        name: { type: string, description: "namespace/name" }
        ttl_seconds: { type: integer, format: int64 }
        ref: { type: string, description: "Keep only this revision and its history; an ambiguous name is refused. With commit, the name of the ref to create." }
        commit: { type: string, description: "Keep only this commit and its history." }
        refs: { type: object, additionalProperties: { type: string }, description: "Instead of ref and commit: the commit id of each of up to 10,000 full ref names, including the default branch. Keep only these refs and their history." }
        fork_point: { type: string, description: "The id of a commit in the kept history, which becomes the default base of a diff." }
        keep_tags: { type: boolean, description: "With ref or commit, also keep the tags of the commits in that history." }
        read_only: { type: boolean }
        deny_force_push: { type: boolean }
        landing: { $ref: "#/components/schemas/Landing" }
        require_lfs_objects: { $ref: "#/components/schemas/RequireLFSObjects" }
        max_bytes: { $ref: "#/components/schemas/MaxBytes" }
        labels: { $ref: "#/components/schemas/Labels" }
        access: { type: string, enum: [read, push, write], description: "The access of the returned token. By default, write." }
        read_repos: { $ref: "#/components/schemas/ReadRepos" }
        push_repos: { $ref: "#/components/schemas/PushRepos" }
        push_refs: { $ref: "#/components/schemas/PushRefs" }
        max_forks: { $ref: "#/components/schemas/MaxForks" }
        token_label: { $ref: "#/components/schemas/TokenLabel" }
    UpdateRequest:
      type: object
      additionalProperties: false
      properties:
        ttl_seconds: { type: integer, format: int64, description: "From now. 0 removes the expiry." }
        default_branch: { type: string }
        read_only: { type: boolean }
        deny_force_push: { type: boolean }
        landing: { $ref: "#/components/schemas/Landing" }
        require_lfs_objects: { $ref: "#/components/schemas/RequireLFSObjects" }
        max_bytes: { $ref: "#/components/schemas/MaxBytes" }
        labels: { $ref: "#/components/schemas/Labels" }
    GarbageCollectionRequest:
      type: object
      additionalProperties: false
      properties:
        prune:
          type: string
          enum: [expired, now]
          default: expired
          description: "`now` removes every unreachable object, and `expired` those whose retention has ended."
    GarbageCollection:
      type: object
      required: [removed_objects, removed_bytes, size_bytes, retaining_forks]
      properties:
        removed_objects: { type: integer, format: int64, description: Without the inherited objects that were only hidden. }
        removed_bytes: { type: integer, format: int64 }
        size_bytes: { type: integer, format: int64, description: The size of the repository's own packs and LFS objects afterwards. }
        retaining_forks: { type: integer, description: "An upper bound of the forks, at any depth, that have objects which this or an earlier collection removed. It includes every fork that may have a copy. 20,000 means that the count is incomplete." }
        retaining_fork_names: { type: array, items: { type: string }, description: "The first 1,000 forks that keep a version of the repository with such objects on disk, are not deleted, and that the token may list. Absent if there are none. The object search finds the forks with copies." }
        retaining_deleted_forks: { type: array, items: { $ref: "#/components/schemas/RepositoryReference" }, description: The same for the restorable forks. }
    RepositoryReference:
      type: object
      required: [name, id, deleted]
      properties:
        name: { type: string }
        id: { type: string, description: "With this value of `X-Gitfleet-Repository-Id`, a purge finds exactly this repository." }
        deleted: { type: boolean, description: "The repository is restorable, and its name may belong to another one by now." }
    PrewarmRequest:
      type: object
      additionalProperties: false
      required: [commits]
      properties:
        commits: { type: array, minItems: 1, maxItems: 1000, items: { type: string }, description: Full ids of commits of the repository. }
    ObjectSearchRequest:
      type: object
      additionalProperties: false
      required: [ids]
      properties:
        ids: { type: array, minItems: 1, maxItems: 1000, items: { type: string }, description: Full ids of objects of any type. }
    AuditRecord:
      type: object
      required: [cursor, time, method, path, outcome, request_id]
      properties:
        cursor: { type: string, description: Continues the audit log after this record. }
        time: { type: string, format: date-time }
        method: { type: string, description: "The method of the request, or EXPIRE." }
        path: { type: string }
        body: { type: string, description: The decoded request body as JSON text. It is truncated after 8 KiB. }
        outcome: { type: string, enum: [applied, started, refused, unknown], description: Only an operation with several steps has another outcome than applied. }
        request_id: { type: string }
        repo: { type: string, description: "The repository that was changed, or for which a token was minted." }
        repo_id: { type: string }
        client_address: { type: string }
        token_id: { type: string, description: "The caller's token, or admin. An expiry has none." }
        token_label: { type: string }
        issued_token_id: { type: string, description: The token that the change has created. }
    AuditPage:
      type: object
      required: [records, next_cursor, incomplete]
      properties:
        records: { type: array, items: { $ref: "#/components/schemas/AuditRecord" } }
        next_cursor: { type: string, nullable: true, description: It is null on the last page. The cursor of the last record then finds later ones. }
        incomplete: { type: boolean, description: A record after the cursor of the request has expired. }
    ObjectSearchPage:
      type: object
      required: [holders, unsearched, next_cursor]
      properties:
        holders: { type: array, items: { type: string }, description: The names of the repositories that have at least one of the objects. }
        holder_repos: { type: array, items: { $ref: "#/components/schemas/RepositoryReference" }, description: "The repositories behind those names. Absent if there are none." }
        unsearched: { type: array, items: { type: string }, description: "The names of the repositories that could not be searched, and so may have one." }
        set_aside: { type: array, items: { $ref: "#/components/schemas/SetAsideCopy" }, description: "On the first page, the copies of the namespace that only a salvage reads. They may have one too. Absent if there are none." }
        next_cursor: { type: string, nullable: true }
    LabelRequest:
      type: object
      additionalProperties: false
      required: [value]
      properties:
        value: { type: string, description: "Up to 256 bytes without control characters. It may be empty." }
    RestoreRequest:
      type: object
      additionalProperties: false
      properties:
        ttl_seconds: { type: integer, format: int64, description: "From now. By default, the repository does not expire." }
    Placement:
      type: object
      additionalProperties: false
      required: [shard, owner, replicas]
      properties:
        shard: { type: integer }
        owner: { type: string }
        replicas: { type: array, items: { type: string } }
    NamespaceUsage:
      type: object
      additionalProperties: false
      required: [namespace, disk_bytes, live, restorable, deleted_ancestors]
      properties:
        namespace: { type: string }
        disk_bytes: { type: integer, format: int64 }
        live: { $ref: "#/components/schemas/Usage" }
        restorable: { $ref: "#/components/schemas/Usage" }
        deleted_ancestors: { $ref: "#/components/schemas/Usage" }
    Usage:
      type: object
      additionalProperties: false
      required: [repo_count, disk_bytes]
      properties:
        repo_count: { type: integer, format: int64 }
        disk_bytes: { type: integer, format: int64 }
    NamespaceDeletion:
      type: object
      additionalProperties: false
      required: [deleted_count, skipped_count, has_more]
      properties:
        deleted_count: { type: integer }
        skipped_count: { type: integer, description: "Protected repositories that were passed over." }
        has_more: { type: boolean }
    TokenRequest:
      type: object
      additionalProperties: false
      required: [access]
      properties:
        repo: { type: string, description: "Exactly one of repo and namespace is required, except that a monitor token has neither." }
        namespace: { type: string }
        access: { type: string, enum: [read, push, write, monitor] }
        read_namespaces: { $ref: "#/components/schemas/ReadNamespaces" }
        read_repos: { $ref: "#/components/schemas/ReadRepos" }
        push_repos: { $ref: "#/components/schemas/PushRepos" }
        push_refs: { $ref: "#/components/schemas/PushRefs" }
        max_forks: { $ref: "#/components/schemas/MaxForks" }
        label: { $ref: "#/components/schemas/TokenLabel" }
        ttl_seconds: { type: integer, format: int64, description: "By default 30 days, at most 365." }
    Token:
      type: object
      additionalProperties: false
      required: [id, token, access, expires_at]
      properties:
        id: { type: string }
        token: { type: string }
        repo: { type: string }
        namespace: { type: string }
        access: { type: string, enum: [read, push, write, monitor] }
        read_namespaces: { $ref: "#/components/schemas/ReadNamespaces" }
        read_repos: { $ref: "#/components/schemas/ReadRepos" }
        push_repos: { $ref: "#/components/schemas/PushRepos" }
        push_refs: { $ref: "#/components/schemas/PushRefs" }
        max_forks: { $ref: "#/components/schemas/MaxForks" }
        label: { $ref: "#/components/schemas/TokenLabel" }
        expires_at: { type: string, format: date-time }
    Ref:
      type: object
      additionalProperties: false
      required: [name, id]
      properties:
        name: { type: string }
        name_base64: { type: string, format: byte, description: "The exact name, present only if it is not UTF-8." }
        id: { $ref: "#/components/schemas/ObjectID" }
        peeled: { $ref: "#/components/schemas/ObjectID" }
    RefList:
      type: object
      additionalProperties: false
      required: [refs, next_cursor, event_cursor]
      properties:
        refs: { type: array, items: { $ref: "#/components/schemas/Ref" } }
        next_cursor: { type: string, nullable: true }
        event_cursor: { type: string, description: "The position in the ref feed at which the page was read." }
    Signature:
      type: object
      additionalProperties: false
      required: [name, email]
      properties:
        name: { type: string }
        email: { type: string }
        time: { type: string, format: date-time }
    Commit:
      type: object
      additionalProperties: false
      required: [id, tree, parents, author, committer, message]
      properties:
        id: { $ref: "#/components/schemas/ObjectID" }
        tree: { $ref: "#/components/schemas/ObjectID" }
        parents: { type: array, items: { $ref: "#/components/schemas/ObjectID" } }
        author: { $ref: "#/components/schemas/Signature" }
        committer: { $ref: "#/components/schemas/Signature" }
        message: { type: string }
    CommitList:
      type: object
      additionalProperties: false
      required: [commits, next_cursor]
      properties:
        commits: { type: array, items: { $ref: "#/components/schemas/Commit" } }
        next_cursor: { type: string, nullable: true }
    TreeEntry:
      type: object
      additionalProperties: false
      required: [name, type, mode, id]
      properties:
        name: { type: string }
        name_base64: { type: string, format: byte, description: "The exact name, present only if it is not UTF-8." }
        type: { type: string, enum: [blob, tree, commit] }
        mode: { type: string, enum: ["040000", "100644", "100755", "120000", "160000"] }
        id: { $ref: "#/components/schemas/ObjectID" }
        size: { type: integer, format: int64 }
    Tree:
      type: object
      additionalProperties: false
      required: [id, entries, next_cursor]
      properties:
        id: { $ref: "#/components/schemas/ObjectID" }
        entries: { type: array, items: { $ref: "#/components/schemas/TreeEntry" } }
        next_cursor: { type: string, nullable: true }
    ChangedFile:
      type: object
      additionalProperties: false
      required: [path, status]
      properties:
        path: { type: string }
        path_base64: { type: string, format: byte, description: "The exact path, present only if it is not UTF-8." }
        status: { type: string, enum: [added, modified, deleted], description: "A change of type, such as from a file to a symbolic link, is modified." }
        old_mode: { type: string }
        old_id: { $ref: "#/components/schemas/ObjectID" }
        new_mode: { type: string }
        new_id: { $ref: "#/components/schemas/ObjectID" }
        additions: { type: integer, description: "Absent for a binary or very large file, like deletions." }
        deletions: { type: integer }
        renamed_from: { type: string, description: "The old path of an added file, against which its lines are counted." }
        renamed_to: { type: string, description: "The new path of a deleted file." }
        renamed_from_base64: { type: string, format: byte, description: "The exact path, present only if it is not UTF-8." }
        renamed_to_base64: { type: string, format: byte, description: "The exact path, present only if it is not UTF-8." }
    Comparison:
      type: object
      additionalProperties: false
      required: [base, head, files, next_cursor]
      properties:
        base: { $ref: "#/components/schemas/ObjectID" }
        head: { $ref: "#/components/schemas/ObjectID" }
        merge_base: { type: string, nullable: true }
        files: { type: array, items: { $ref: "#/components/schemas/ChangedFile" } }
        next_cursor: { type: string, nullable: true }
    FileChange:
      type: object
      additionalProperties: false
      properties:
        path: { type: string, description: "Exactly one of path and path_base64 is required." }
        path_base64: { type: string, format: byte }
        content: { type: string, description: "Exactly one of content, content_base64 and delete is required." }
        content_base64: { type: string, format: byte }
        delete: { type: boolean }
        mode: { type: string, enum: ["100644", "100755", "120000"], description: "By default, the mode of the existing file, or 100644. Required to replace a symbolic link or a submodule." }
    CommitRequest:
      type: object
      additionalProperties: false
      required: [message, author, changes]
      properties:
        branch: { type: string, description: "By default, the default branch." }
        expected_parent: { type: string, description: "A full commit id. Without it and without land, the branch must not exist, and the repository must have no ref unless orphan is set." }
        create_branch: { type: boolean, description: "Start a new branch from expected_parent." }
        land: { type: boolean, description: "Apply the changes to the current tip, unless one of their paths has changed since expected_parent." }
        orphan: { type: boolean, description: "Start a new branch with a commit that has no parent." }
        message: { type: string }
        author: { $ref: "#/components/schemas/Signature" }
        changes: { type: array, items: { $ref: "#/components/schemas/FileChange" } }
    MergeRequest:
      type: object
      additionalProperties: false
      required: [source_ref, strategy]
      properties:
        source_repo: { type: string, description: "A repository that the token may read. By default, this one." }
        source_ref: { type: string, description: "A branch, tag, full ref name or commit id of source_repo." }
        branch: { type: string, description: "By default, the default branch." }
        strategy: { type: string, enum: [fast_forward, merge, squash, rebase] }
        expected_tip: { $ref: "#/components/schemas/ObjectID" }
        message: { type: string, description: "For merge and squash, like author." }
        author: { $ref: "#/components/schemas/Signature" }
    Merge:
      type: object
      additionalProperties: false
      required: [id, previous_id]
      properties:
        id: { $ref: "#/components/schemas/ObjectID" }
        previous_id: { type: string, nullable: true, description: "Equal to id if there was nothing to merge." }
    RefRequest:
      type: object
      additionalProperties: false
      required: [target]
      properties:
        target: { type: string, description: "A branch, tag, full ref name or object id." }
        expected_id: { type: string, description: "The full id that the ref must have. Without it, the ref must not exist." }
    SearchMatch:
      type: object
      additionalProperties: false
      required: [path, line, text]
      properties:
        path: { type: string }
        path_base64: { type: string, format: byte, description: "The exact path, present only if it is not UTF-8." }
        line: { type: integer, minimum: 1 }
        text: { type: string, description: "The line, or 500 bytes of it around the match." }
    SearchResult:
      type: object
      additionalProperties: false
      required: [id, matches, next_cursor]
      properties:
        id: { $ref: "#/components/schemas/ObjectID" }
        matches: { type: array, items: { $ref: "#/components/schemas/SearchMatch" } }
        next_cursor: { type: string, nullable: true }
    RefUpdate:
      type: object
      additionalProperties: false
      required: [ref, old, new]
      properties:
        ref: { type: string }
        ref_base64: { type: string, format: byte, description: "The exact name, present only if it is not UTF-8." }
        old: { type: string, nullable: true }
        new: { type: string, nullable: true }
        forced: { type: boolean, description: "A tag was moved, or new does not descend from old." }
        token_id: { type: string, description: "The id of the pusher's token, or admin." }
        token_label: { type: string }
    RefEvent:
      type: object
      additionalProperties: false
      required: [cursor]
      properties:
        cursor: { type: string }
        time: { type: string, format: date-time }
        updates: { type: array, items: { $ref: "#/components/schemas/RefUpdate" } }
        type: { type: string, description: "The name of the event. Only in the feed of a namespace." }
        repo: { type: string, description: "Only in the feed of a namespace." }
        labels: { type: object, additionalProperties: { type: string }, description: "Those of the repository at the time of the event." }
        repo_id: { type: string }
        truncated: { type: boolean, description: "The updates of this very large push are no longer available." }
    Cluster:
      type: object
      additionalProperties: false
      required: [id, map_version, cluster_version, placement_leader, shard_count, nodes, leaderless_shards, unknown_shards, under_replicated_shards, replication_factor, recovery, unhealthy_shards, keys]
      properties:
        id: { type: string }
        map_version: { type: integer, format: int64 }
        cluster_version: { type: integer, description: Selects the formats that nodes write. It rises once every node supports a higher one. }
        placement_leader: { type: string }
        shard_count: { type: integer }
        nodes: { type: array, items: { $ref: "#/components/schemas/Node" } }
        leaderless_shards: { type: integer }
        unknown_shards: { type: integer, description: "Shards that may or may not have a leader, because the state of their nodes is unknown." }
        under_replicated_shards: { type: integer, description: "Shards without three confirmed full copies, including the leaderless and unknown ones." }
        replication_factor: { type: integer }
        recovery: { $ref: "#/components/schemas/Recovery" }
        waiting_shards: { $ref: "#/components/schemas/WaitingShards" }
        recovery_id: { type: string, description: "The id of the last command that has banned disks." }
        unhealthy_shards: { type: array, items: { $ref: "#/components/schemas/UnhealthyShard" } }
        keys: { type: array, nullable: true, items: { $ref: "#/components/schemas/Key" } }
    Key:
      type: object
      description: A key in the secret file of at least one node.
      additionalProperties: false
      required: [kind, id, state, expires_at, missing_nodes]
      properties:
        kind: { type: string, enum: [secret, admin_token] }
        id: { type: string }
        state: { type: string, enum: [pending, active, expiring, expired] }
        expires_at: { type: string, format: date-time, nullable: true, description: The end of the overlap of an expiring key. }
        missing_nodes: { type: array, items: { type: string }, description: The nodes that still need a pending or active key. }
    Node:
      type: object
      additionalProperties: false
      required: [id, url, address, zone, state, leader_count, replica_count, supported_version]
      properties:
        id: { type: string }
        url: { type: string }
        address: { type: string }
        zone: { type: string }
        state: { type: string, enum: [live, draining, drained, down, dead, unknown] }
        leader_count: { type: integer }
        replica_count: { type: integer }
        supported_version: { type: integer, description: "The highest cluster version of the node's release, or 0 if it is unknown." }
        maintenance: { type: boolean, description: Present during a maintenance. }
        repair_deferred_until: { type: string, format: date-time, description: "Present during a maintenance, and for a node of a lost zone." }
        fault: { type: string, description: "Present if the node runs but refuses requests, because its disk or its workers make no progress. Its state is down or dead." }
        secret_file_error: { type: string, description: Present if the node ignores the current content of its secret file. }
        capacity: { $ref: "#/components/schemas/NodeCapacity" }
    NodeCapacity:
      type: object
      description: Present if the node has answered.
      additionalProperties: false
      required: [disk_free_bytes, disk_total_bytes, cpu_count, cpu_used, repository_count, repository_bytes]
      properties:
        disk_free_bytes: { type: integer, format: int64 }
        disk_total_bytes: { type: integer, format: int64 }
        cpu_count: { type: integer }
        cpu_used: { type: number, description: "The CPUs that the node and its workers used, averaged over about 5 seconds." }
        repository_count: { type: integer, format: int64, description: The live repositories of the shards that the node leads. }
        repository_bytes: { type: integer, format: int64, description: "One copy of those shards' repositories, including deleted ones that are still stored." }
    WaitingShards:
      type: object
      description: Present while shards cannot elect a leader without nodes that do not run.
      additionalProperties: false
      required: [shard_count, missing_nodes, resume_command]
      properties:
        shard_count: { type: integer }
        missing_nodes: { type: array, items: { type: string }, description: Starting them resumes the shards without any loss. }
        resume_command: { type: string, description: "Resumes them if those disks are lost, and gives up the writes that only they had." }
    RecoveryResult:
      type: object
      additionalProperties: false
      required: [recovery_id, lost_shards, unreadable_repositories]
      properties:
        recovery_id: { type: string, description: "A banned node answers 502 to a request that has this value in X-Gitfleet-Recovery-Id." }
        lost_shards: { type: array, items: { type: integer }, description: "They have no surviving replica, and must be recreated." }
        unreadable_repositories: { type: array, items: { type: string }, description: "They have lost a pack or their database, or inherit a version that is unreadable or dropped." }
        set_aside: { type: array, items: { $ref: "#/components/schemas/SetAsideCopy" }, description: "The repositories whose dropped writes a surviving disk still has. Absent if there are none." }
    SetAsideCopy:
      type: object
      description: "A copy that a forced recovery has kept for a salvage, in `set-aside` in the data directory of a node. No purge or prune changes it."
      required: [node]
      properties:
        node: { type: string }
        name: { type: string, description: "Absent if the creation of the repository was dropped too." }
        id: { type: string, description: "Absent if the node has not answered, and so may have any copy." }
    Recovery:
      type: object
      additionalProperties: false
      required: [moving_shards, full_replicas, expected_replicas, balanced]
      properties:
        moving_shards: { type: integer }
        full_replicas: { type: integer }
        expected_replicas: { type: integer }
        balanced: { type: boolean }
    UnhealthyShard:
      type: object
      additionalProperties: false
      required: [shard, leader, replicas, full_replicas]
      properties:
        shard: { type: integer }
        leader: { type: string }
        unknown: { type: boolean, description: "Present if leader is empty only because nodes did not answer." }
        replicas: { type: array, items: { type: string } }
        full_replicas: { type: array, items: { type: string } }
        unreachable_replicas: { type: array, items: { type: string }, description: "The replicas whose nodes did not answer." }
        voters: { type: array, items: { type: string }, description: "The nodes whose reports a restarted replica needs. Absent if the shard is leaderless." }
    Traffic:
      type: object
      additionalProperties: false
      required: [served_by, latency_bounds, nodes, hot_repos]
      properties:
        served_by: { type: string, description: "The node that answered." }
        latency_bounds: { type: array, items: { type: number }, description: "Upper bounds of latency_counts, in seconds." }
        nodes: { type: array, items: { $ref: "#/components/schemas/NodeTraffic" } }
        hot_repos: { type: array, items: { $ref: "#/components/schemas/HotRepository" } }
    NodeTraffic:
      type: object
      additionalProperties: false
      required: [id, uptime_seconds, operations]
      properties:
        uptime_seconds: { type: number, description: "The period that the counters cover." }
        id: { type: string }
        operations: { type: object, additionalProperties: { $ref: "#/components/schemas/OperationTraffic" } }
    OperationTraffic:
      type: object
      additionalProperties: false
      required: [request_count, error_count, latency_counts]
      properties:
        error_count: { type: integer, format: int64, description: "Requests that got 429 or 5xx, or whose response the node aborted." }
        request_count: { type: integer, format: int64 }
        latency_counts: { type: array, items: { type: integer, format: int64 } }
    HotRepository:
      type: object
      additionalProperties: false
      required: [name, requests_per_second]
      properties:
        name: { type: string }
        requests_per_second: { type: number }
