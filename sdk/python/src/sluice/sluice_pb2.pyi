from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Fence(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    FENCE_UNSPECIFIED: _ClassVar[Fence]
    FENCE_OFFERED: _ClassVar[Fence]
    FENCE_KEPT: _ClassVar[Fence]
    FENCE_LEFT: _ClassVar[Fence]

class After(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    NOTHING: _ClassVar[After]
    SIGNAL: _ClassVar[After]
    EFFECTS: _ClassVar[After]
    CHILDREN: _ClassVar[After]

class Priority(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    PRIORITY_UNSPECIFIED: _ClassVar[Priority]
    HIGH: _ClassVar[Priority]
    NORMAL: _ClassVar[Priority]
    LOW: _ClassVar[Priority]
FENCE_UNSPECIFIED: Fence
FENCE_OFFERED: Fence
FENCE_KEPT: Fence
FENCE_LEFT: Fence
NOTHING: After
SIGNAL: After
EFFECTS: After
CHILDREN: After
PRIORITY_UNSPECIFIED: Priority
HIGH: Priority
NORMAL: Priority
LOW: Priority

class Welcome(_message.Message):
    __slots__ = ("tools", "shortcuts", "max_calls", "claims_at_begin", "level", "records_in_database")
    class ShortcutsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: Shortcut
        def __init__(self, key: _Optional[str] = ..., value: _Optional[_Union[Shortcut, _Mapping]] = ...) -> None: ...
    TOOLS_FIELD_NUMBER: _ClassVar[int]
    SHORTCUTS_FIELD_NUMBER: _ClassVar[int]
    MAX_CALLS_FIELD_NUMBER: _ClassVar[int]
    CLAIMS_AT_BEGIN_FIELD_NUMBER: _ClassVar[int]
    LEVEL_FIELD_NUMBER: _ClassVar[int]
    RECORDS_IN_DATABASE_FIELD_NUMBER: _ClassVar[int]
    tools: _containers.RepeatedCompositeFieldContainer[Tool]
    shortcuts: _containers.MessageMap[str, Shortcut]
    max_calls: int
    claims_at_begin: bool
    level: int
    records_in_database: bool
    def __init__(self, tools: _Optional[_Iterable[_Union[Tool, _Mapping]]] = ..., shortcuts: _Optional[_Mapping[str, Shortcut]] = ..., max_calls: _Optional[int] = ..., claims_at_begin: bool = ..., level: _Optional[int] = ..., records_in_database: bool = ...) -> None: ...

class Shortcut(_message.Message):
    __slots__ = ("max_bytes", "required", "paths", "segments", "record_prefix", "record_key", "arguments", "amount", "needs_no_load", "edition", "members")
    MAX_BYTES_FIELD_NUMBER: _ClassVar[int]
    REQUIRED_FIELD_NUMBER: _ClassVar[int]
    PATHS_FIELD_NUMBER: _ClassVar[int]
    SEGMENTS_FIELD_NUMBER: _ClassVar[int]
    RECORD_PREFIX_FIELD_NUMBER: _ClassVar[int]
    RECORD_KEY_FIELD_NUMBER: _ClassVar[int]
    ARGUMENTS_FIELD_NUMBER: _ClassVar[int]
    AMOUNT_FIELD_NUMBER: _ClassVar[int]
    NEEDS_NO_LOAD_FIELD_NUMBER: _ClassVar[int]
    EDITION_FIELD_NUMBER: _ClassVar[int]
    MEMBERS_FIELD_NUMBER: _ClassVar[int]
    max_bytes: int
    required: _containers.RepeatedScalarFieldContainer[str]
    paths: _containers.RepeatedScalarFieldContainer[str]
    segments: _containers.RepeatedScalarFieldContainer[str]
    record_prefix: str
    record_key: str
    arguments: _containers.RepeatedCompositeFieldContainer[ArgumentRule]
    amount: str
    needs_no_load: bool
    edition: int
    members: _containers.RepeatedCompositeFieldContainer[ArgumentRule]
    def __init__(self, max_bytes: _Optional[int] = ..., required: _Optional[_Iterable[str]] = ..., paths: _Optional[_Iterable[str]] = ..., segments: _Optional[_Iterable[str]] = ..., record_prefix: _Optional[str] = ..., record_key: _Optional[str] = ..., arguments: _Optional[_Iterable[_Union[ArgumentRule, _Mapping]]] = ..., amount: _Optional[str] = ..., needs_no_load: bool = ..., edition: _Optional[int] = ..., members: _Optional[_Iterable[_Union[ArgumentRule, _Mapping]]] = ...) -> None: ...

class ArgumentRule(_message.Message):
    __slots__ = ("name", "type", "required", "minimum", "maximum", "min_length", "max_length")
    NAME_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    REQUIRED_FIELD_NUMBER: _ClassVar[int]
    MINIMUM_FIELD_NUMBER: _ClassVar[int]
    MAXIMUM_FIELD_NUMBER: _ClassVar[int]
    MIN_LENGTH_FIELD_NUMBER: _ClassVar[int]
    MAX_LENGTH_FIELD_NUMBER: _ClassVar[int]
    name: str
    type: str
    required: bool
    minimum: int
    maximum: int
    min_length: int
    max_length: int
    def __init__(self, name: _Optional[str] = ..., type: _Optional[str] = ..., required: bool = ..., minimum: _Optional[int] = ..., maximum: _Optional[int] = ..., min_length: _Optional[int] = ..., max_length: _Optional[int] = ...) -> None: ...

class WorkRequest(_message.Message):
    __slots__ = ("requests",)
    REQUESTS_FIELD_NUMBER: _ClassVar[int]
    requests: _containers.RepeatedCompositeFieldContainer[Request]
    def __init__(self, requests: _Optional[_Iterable[_Union[Request, _Mapping]]] = ...) -> None: ...

class WorkResponse(_message.Message):
    __slots__ = ("responses",)
    RESPONSES_FIELD_NUMBER: _ClassVar[int]
    responses: _containers.RepeatedCompositeFieldContainer[Response]
    def __init__(self, responses: _Optional[_Iterable[_Union[Response, _Mapping]]] = ...) -> None: ...

class Request(_message.Message):
    __slots__ = ("id", "heartbeat", "begin", "call", "commit", "abort", "submit", "submission", "steer", "take", "record_steps", "release", "signal", "outcome", "note", "register")
    ID_FIELD_NUMBER: _ClassVar[int]
    HEARTBEAT_FIELD_NUMBER: _ClassVar[int]
    BEGIN_FIELD_NUMBER: _ClassVar[int]
    CALL_FIELD_NUMBER: _ClassVar[int]
    COMMIT_FIELD_NUMBER: _ClassVar[int]
    ABORT_FIELD_NUMBER: _ClassVar[int]
    SUBMIT_FIELD_NUMBER: _ClassVar[int]
    SUBMISSION_FIELD_NUMBER: _ClassVar[int]
    STEER_FIELD_NUMBER: _ClassVar[int]
    TAKE_FIELD_NUMBER: _ClassVar[int]
    RECORD_STEPS_FIELD_NUMBER: _ClassVar[int]
    RELEASE_FIELD_NUMBER: _ClassVar[int]
    SIGNAL_FIELD_NUMBER: _ClassVar[int]
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    NOTE_FIELD_NUMBER: _ClassVar[int]
    REGISTER_FIELD_NUMBER: _ClassVar[int]
    RETURN_FIELD_NUMBER: _ClassVar[int]
    id: int
    heartbeat: Heartbeat
    begin: BeginRequest
    call: CallRequest
    commit: CommitRequest
    abort: AbortRequest
    submit: SubmitRequest
    submission: GetSubmissionRequest
    steer: SteerRequest
    take: Take
    record_steps: RecordSteps
    release: Release
    signal: SignalRequest
    outcome: GetOutcomeRequest
    note: Note
    register: Register
    def __init__(self, id: _Optional[int] = ..., heartbeat: _Optional[_Union[Heartbeat, _Mapping]] = ..., begin: _Optional[_Union[BeginRequest, _Mapping]] = ..., call: _Optional[_Union[CallRequest, _Mapping]] = ..., commit: _Optional[_Union[CommitRequest, _Mapping]] = ..., abort: _Optional[_Union[AbortRequest, _Mapping]] = ..., submit: _Optional[_Union[SubmitRequest, _Mapping]] = ..., submission: _Optional[_Union[GetSubmissionRequest, _Mapping]] = ..., steer: _Optional[_Union[SteerRequest, _Mapping]] = ..., take: _Optional[_Union[Take, _Mapping]] = ..., record_steps: _Optional[_Union[RecordSteps, _Mapping]] = ..., release: _Optional[_Union[Release, _Mapping]] = ..., signal: _Optional[_Union[SignalRequest, _Mapping]] = ..., outcome: _Optional[_Union[GetOutcomeRequest, _Mapping]] = ..., note: _Optional[_Union[Note, _Mapping]] = ..., register: _Optional[_Union[Register, _Mapping]] = ..., **kwargs) -> None: ...

class Response(_message.Message):
    __slots__ = ("id", "lease", "begin", "call", "commit", "abort", "submission", "assignments", "acknowledgement", "signal", "error", "outcome", "registered", "returned", "invoke")
    ID_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    BEGIN_FIELD_NUMBER: _ClassVar[int]
    CALL_FIELD_NUMBER: _ClassVar[int]
    COMMIT_FIELD_NUMBER: _ClassVar[int]
    ABORT_FIELD_NUMBER: _ClassVar[int]
    SUBMISSION_FIELD_NUMBER: _ClassVar[int]
    ASSIGNMENTS_FIELD_NUMBER: _ClassVar[int]
    ACKNOWLEDGEMENT_FIELD_NUMBER: _ClassVar[int]
    SIGNAL_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    REGISTERED_FIELD_NUMBER: _ClassVar[int]
    RETURNED_FIELD_NUMBER: _ClassVar[int]
    INVOKE_FIELD_NUMBER: _ClassVar[int]
    id: int
    lease: Lease
    begin: BeginResponse
    call: CallResponse
    commit: CommitResponse
    abort: Outcome
    submission: Submission
    assignments: Assignments
    acknowledgement: Acknowledgement
    signal: SignalResponse
    error: Error
    outcome: Outcome
    registered: Welcome
    returned: Returned
    invoke: Invocation
    def __init__(self, id: _Optional[int] = ..., lease: _Optional[_Union[Lease, _Mapping]] = ..., begin: _Optional[_Union[BeginResponse, _Mapping]] = ..., call: _Optional[_Union[CallResponse, _Mapping]] = ..., commit: _Optional[_Union[CommitResponse, _Mapping]] = ..., abort: _Optional[_Union[Outcome, _Mapping]] = ..., submission: _Optional[_Union[Submission, _Mapping]] = ..., assignments: _Optional[_Union[Assignments, _Mapping]] = ..., acknowledgement: _Optional[_Union[Acknowledgement, _Mapping]] = ..., signal: _Optional[_Union[SignalResponse, _Mapping]] = ..., error: _Optional[_Union[Error, _Mapping]] = ..., outcome: _Optional[_Union[Outcome, _Mapping]] = ..., registered: _Optional[_Union[Welcome, _Mapping]] = ..., returned: _Optional[_Union[Returned, _Mapping]] = ..., invoke: _Optional[_Union[Invocation, _Mapping]] = ...) -> None: ...

class Heartbeat(_message.Message):
    __slots__ = ("lease", "worker", "clock_us", "cluster", "level", "moved")
    LEASE_FIELD_NUMBER: _ClassVar[int]
    WORKER_FIELD_NUMBER: _ClassVar[int]
    CLOCK_US_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    LEVEL_FIELD_NUMBER: _ClassVar[int]
    MOVED_FIELD_NUMBER: _ClassVar[int]
    lease: int
    worker: str
    clock_us: int
    cluster: str
    level: int
    moved: bool
    def __init__(self, lease: _Optional[int] = ..., worker: _Optional[str] = ..., clock_us: _Optional[int] = ..., cluster: _Optional[str] = ..., level: _Optional[int] = ..., moved: bool = ...) -> None: ...

class Lease(_message.Message):
    __slots__ = ("id", "clock_us", "worker", "backlogged", "busy", "move", "carries_unset", "level", "cluster", "has_been_at_level3")
    ID_FIELD_NUMBER: _ClassVar[int]
    CLOCK_US_FIELD_NUMBER: _ClassVar[int]
    WORKER_FIELD_NUMBER: _ClassVar[int]
    BACKLOGGED_FIELD_NUMBER: _ClassVar[int]
    BUSY_FIELD_NUMBER: _ClassVar[int]
    MOVE_FIELD_NUMBER: _ClassVar[int]
    CARRIES_UNSET_FIELD_NUMBER: _ClassVar[int]
    LEVEL_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    HAS_BEEN_AT_LEVEL3_FIELD_NUMBER: _ClassVar[int]
    id: int
    clock_us: int
    worker: str
    backlogged: bool
    busy: bool
    move: bool
    carries_unset: bool
    level: int
    cluster: str
    has_been_at_level3: bool
    def __init__(self, id: _Optional[int] = ..., clock_us: _Optional[int] = ..., worker: _Optional[str] = ..., backlogged: bool = ..., busy: bool = ..., move: bool = ..., carries_unset: bool = ..., level: _Optional[int] = ..., cluster: _Optional[str] = ..., has_been_at_level3: bool = ...) -> None: ...

class Register(_message.Message):
    __slots__ = ("declarations", "slots", "first", "completes", "reads_unset")
    DECLARATIONS_FIELD_NUMBER: _ClassVar[int]
    SLOTS_FIELD_NUMBER: _ClassVar[int]
    FIRST_FIELD_NUMBER: _ClassVar[int]
    COMPLETES_FIELD_NUMBER: _ClassVar[int]
    READS_UNSET_FIELD_NUMBER: _ClassVar[int]
    declarations: _containers.RepeatedCompositeFieldContainer[Declaration]
    slots: int
    first: bool
    completes: bool
    reads_unset: bool
    def __init__(self, declarations: _Optional[_Iterable[_Union[Declaration, _Mapping]]] = ..., slots: _Optional[int] = ..., first: bool = ..., completes: bool = ..., reads_unset: bool = ...) -> None: ...

class Declaration(_message.Message):
    __slots__ = ("tool", "collection")
    TOOL_FIELD_NUMBER: _ClassVar[int]
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    tool: ToolDeclaration
    collection: CollectionDeclaration
    def __init__(self, tool: _Optional[_Union[ToolDeclaration, _Mapping]] = ..., collection: _Optional[_Union[CollectionDeclaration, _Mapping]] = ...) -> None: ...

class CollectionDeclaration(_message.Message):
    __slots__ = ("name", "index", "approval_ms", "queue_reads")
    NAME_FIELD_NUMBER: _ClassVar[int]
    INDEX_FIELD_NUMBER: _ClassVar[int]
    APPROVAL_MS_FIELD_NUMBER: _ClassVar[int]
    QUEUE_READS_FIELD_NUMBER: _ClassVar[int]
    name: str
    index: _containers.RepeatedScalarFieldContainer[str]
    approval_ms: int
    queue_reads: bool
    def __init__(self, name: _Optional[str] = ..., index: _Optional[_Iterable[str]] = ..., approval_ms: _Optional[int] = ..., queue_reads: bool = ...) -> None: ...

class ToolDeclaration(_message.Message):
    __slots__ = ("name", "version", "description", "tier", "schema_json", "keyed", "remembers_refusals", "resources", "approval_ms", "timeout_ms", "key_lifetime_ms", "repeat", "unkeyed", "no_resources", "never_refuses", "may_refuse", "undo_leaves_trace", "isolation", "result_schema_json", "approval_above", "added_arguments")
    class Threshold(_message.Message):
        __slots__ = ("argument", "amount")
        ARGUMENT_FIELD_NUMBER: _ClassVar[int]
        AMOUNT_FIELD_NUMBER: _ClassVar[int]
        argument: str
        amount: str
        def __init__(self, argument: _Optional[str] = ..., amount: _Optional[str] = ...) -> None: ...
    NAME_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    DESCRIPTION_FIELD_NUMBER: _ClassVar[int]
    TIER_FIELD_NUMBER: _ClassVar[int]
    SCHEMA_JSON_FIELD_NUMBER: _ClassVar[int]
    KEYED_FIELD_NUMBER: _ClassVar[int]
    REMEMBERS_REFUSALS_FIELD_NUMBER: _ClassVar[int]
    RESOURCES_FIELD_NUMBER: _ClassVar[int]
    APPROVAL_MS_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    KEY_LIFETIME_MS_FIELD_NUMBER: _ClassVar[int]
    REPEAT_FIELD_NUMBER: _ClassVar[int]
    UNKEYED_FIELD_NUMBER: _ClassVar[int]
    NO_RESOURCES_FIELD_NUMBER: _ClassVar[int]
    NEVER_REFUSES_FIELD_NUMBER: _ClassVar[int]
    MAY_REFUSE_FIELD_NUMBER: _ClassVar[int]
    UNDO_LEAVES_TRACE_FIELD_NUMBER: _ClassVar[int]
    ISOLATION_FIELD_NUMBER: _ClassVar[int]
    RESULT_SCHEMA_JSON_FIELD_NUMBER: _ClassVar[int]
    APPROVAL_ABOVE_FIELD_NUMBER: _ClassVar[int]
    ADDED_ARGUMENTS_FIELD_NUMBER: _ClassVar[int]
    name: str
    version: int
    description: str
    tier: str
    schema_json: str
    keyed: bool
    remembers_refusals: bool
    resources: _containers.RepeatedScalarFieldContainer[str]
    approval_ms: int
    timeout_ms: int
    key_lifetime_ms: int
    repeat: bool
    unkeyed: bool
    no_resources: bool
    never_refuses: bool
    may_refuse: bool
    undo_leaves_trace: bool
    isolation: str
    result_schema_json: str
    approval_above: _containers.RepeatedCompositeFieldContainer[ToolDeclaration.Threshold]
    added_arguments: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, name: _Optional[str] = ..., version: _Optional[int] = ..., description: _Optional[str] = ..., tier: _Optional[str] = ..., schema_json: _Optional[str] = ..., keyed: bool = ..., remembers_refusals: bool = ..., resources: _Optional[_Iterable[str]] = ..., approval_ms: _Optional[int] = ..., timeout_ms: _Optional[int] = ..., key_lifetime_ms: _Optional[int] = ..., repeat: bool = ..., unkeyed: bool = ..., no_resources: bool = ..., never_refuses: bool = ..., may_refuse: bool = ..., undo_leaves_trace: bool = ..., isolation: _Optional[str] = ..., result_schema_json: _Optional[str] = ..., approval_above: _Optional[_Iterable[_Union[ToolDeclaration.Threshold, _Mapping]]] = ..., added_arguments: _Optional[_Iterable[str]] = ...) -> None: ...

class Invocation(_message.Message):
    __slots__ = ("id", "name", "arguments_json", "key", "undo", "result_json", "workflow", "ticket", "complete", "unset_json", "collection_tables")
    class Table(_message.Message):
        __slots__ = ("service", "name")
        SERVICE_FIELD_NUMBER: _ClassVar[int]
        NAME_FIELD_NUMBER: _ClassVar[int]
        service: str
        name: str
        def __init__(self, service: _Optional[str] = ..., name: _Optional[str] = ...) -> None: ...
    ID_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    ARGUMENTS_JSON_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    UNDO_FIELD_NUMBER: _ClassVar[int]
    RESULT_JSON_FIELD_NUMBER: _ClassVar[int]
    WORKFLOW_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    COMPLETE_FIELD_NUMBER: _ClassVar[int]
    UNSET_JSON_FIELD_NUMBER: _ClassVar[int]
    COLLECTION_TABLES_FIELD_NUMBER: _ClassVar[int]
    id: int
    name: str
    arguments_json: str
    key: str
    undo: bool
    result_json: str
    workflow: str
    ticket: bytes
    complete: bool
    unset_json: str
    collection_tables: _containers.RepeatedCompositeFieldContainer[Invocation.Table]
    def __init__(self, id: _Optional[int] = ..., name: _Optional[str] = ..., arguments_json: _Optional[str] = ..., key: _Optional[str] = ..., undo: bool = ..., result_json: _Optional[str] = ..., workflow: _Optional[str] = ..., ticket: _Optional[bytes] = ..., complete: bool = ..., unset_json: _Optional[str] = ..., collection_tables: _Optional[_Iterable[_Union[Invocation.Table, _Mapping]]] = ...) -> None: ...

class Return(_message.Message):
    __slots__ = ("invocation", "ticket", "kind", "value_json", "message", "retry_after_ms", "unset_json", "unrun")
    class Kind(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        ERROR: _ClassVar[Return.Kind]
        DONE: _ClassVar[Return.Kind]
        REFUSED: _ClassVar[Return.Kind]
        RETRY: _ClassVar[Return.Kind]
    ERROR: Return.Kind
    DONE: Return.Kind
    REFUSED: Return.Kind
    RETRY: Return.Kind
    INVOCATION_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    KIND_FIELD_NUMBER: _ClassVar[int]
    VALUE_JSON_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    RETRY_AFTER_MS_FIELD_NUMBER: _ClassVar[int]
    UNSET_JSON_FIELD_NUMBER: _ClassVar[int]
    UNRUN_FIELD_NUMBER: _ClassVar[int]
    invocation: int
    ticket: bytes
    kind: Return.Kind
    value_json: str
    message: str
    retry_after_ms: int
    unset_json: str
    unrun: bool
    def __init__(self, invocation: _Optional[int] = ..., ticket: _Optional[bytes] = ..., kind: _Optional[_Union[Return.Kind, str]] = ..., value_json: _Optional[str] = ..., message: _Optional[str] = ..., retry_after_ms: _Optional[int] = ..., unset_json: _Optional[str] = ..., unrun: bool = ...) -> None: ...

class Returned(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class BeginRequest(_message.Message):
    __slots__ = ("workflow", "attempt", "input_json", "scope", "timeout_ms", "lease", "incarnation", "receipts", "run", "traceparent", "patient", "answer_may_wait", "grant", "name", "adopts", "snapshot", "caller", "caller_attempt")
    WORKFLOW_FIELD_NUMBER: _ClassVar[int]
    ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    INPUT_JSON_FIELD_NUMBER: _ClassVar[int]
    SCOPE_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    LEASE_FIELD_NUMBER: _ClassVar[int]
    INCARNATION_FIELD_NUMBER: _ClassVar[int]
    RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    RUN_FIELD_NUMBER: _ClassVar[int]
    TRACEPARENT_FIELD_NUMBER: _ClassVar[int]
    PATIENT_FIELD_NUMBER: _ClassVar[int]
    ANSWER_MAY_WAIT_FIELD_NUMBER: _ClassVar[int]
    GRANT_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    ADOPTS_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    CALLER_FIELD_NUMBER: _ClassVar[int]
    CALLER_ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    workflow: str
    attempt: int
    input_json: str
    scope: _containers.RepeatedScalarFieldContainer[str]
    timeout_ms: int
    lease: int
    incarnation: int
    receipts: _containers.RepeatedScalarFieldContainer[bytes]
    run: int
    traceparent: str
    patient: bool
    answer_may_wait: bool
    grant: int
    name: str
    adopts: bool
    snapshot: bool
    caller: str
    caller_attempt: int
    def __init__(self, workflow: _Optional[str] = ..., attempt: _Optional[int] = ..., input_json: _Optional[str] = ..., scope: _Optional[_Iterable[str]] = ..., timeout_ms: _Optional[int] = ..., lease: _Optional[int] = ..., incarnation: _Optional[int] = ..., receipts: _Optional[_Iterable[bytes]] = ..., run: _Optional[int] = ..., traceparent: _Optional[str] = ..., patient: bool = ..., answer_may_wait: bool = ..., grant: _Optional[int] = ..., name: _Optional[str] = ..., adopts: bool = ..., snapshot: bool = ..., caller: _Optional[str] = ..., caller_attempt: _Optional[int] = ...) -> None: ...

class BeginResponse(_message.Message):
    __slots__ = ("attempt", "outcome", "placeholder_prefix", "input_digest", "details", "id_undecided")
    ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    PLACEHOLDER_PREFIX_FIELD_NUMBER: _ClassVar[int]
    INPUT_DIGEST_FIELD_NUMBER: _ClassVar[int]
    DETAILS_FIELD_NUMBER: _ClassVar[int]
    ID_UNDECIDED_FIELD_NUMBER: _ClassVar[int]
    attempt: int
    outcome: Outcome
    placeholder_prefix: str
    input_digest: int
    details: bool
    id_undecided: bool
    def __init__(self, attempt: _Optional[int] = ..., outcome: _Optional[_Union[Outcome, _Mapping]] = ..., placeholder_prefix: _Optional[str] = ..., input_digest: _Optional[int] = ..., details: bool = ..., id_undecided: bool = ...) -> None: ...

class CallRequest(_message.Message):
    __slots__ = ("workflow", "attempt", "tool", "arguments_json", "run", "index", "made", "unset_json")
    WORKFLOW_FIELD_NUMBER: _ClassVar[int]
    ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    TOOL_FIELD_NUMBER: _ClassVar[int]
    ARGUMENTS_JSON_FIELD_NUMBER: _ClassVar[int]
    RUN_FIELD_NUMBER: _ClassVar[int]
    INDEX_FIELD_NUMBER: _ClassVar[int]
    MADE_FIELD_NUMBER: _ClassVar[int]
    UNSET_JSON_FIELD_NUMBER: _ClassVar[int]
    workflow: str
    attempt: int
    tool: str
    arguments_json: str
    run: int
    index: int
    made: _containers.RepeatedCompositeFieldContainer[MadeCall]
    unset_json: str
    def __init__(self, workflow: _Optional[str] = ..., attempt: _Optional[int] = ..., tool: _Optional[str] = ..., arguments_json: _Optional[str] = ..., run: _Optional[int] = ..., index: _Optional[int] = ..., made: _Optional[_Iterable[_Union[MadeCall, _Mapping]]] = ..., unset_json: _Optional[str] = ...) -> None: ...

class Note(_message.Message):
    __slots__ = ("workflow", "attempt", "run", "made")
    WORKFLOW_FIELD_NUMBER: _ClassVar[int]
    ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    RUN_FIELD_NUMBER: _ClassVar[int]
    MADE_FIELD_NUMBER: _ClassVar[int]
    workflow: str
    attempt: int
    run: int
    made: _containers.RepeatedCompositeFieldContainer[MadeCall]
    def __init__(self, workflow: _Optional[str] = ..., attempt: _Optional[int] = ..., run: _Optional[int] = ..., made: _Optional[_Iterable[_Union[MadeCall, _Mapping]]] = ...) -> None: ...

class MadeCall(_message.Message):
    __slots__ = ("index", "tool", "arguments_json", "tag", "unset_json")
    INDEX_FIELD_NUMBER: _ClassVar[int]
    TOOL_FIELD_NUMBER: _ClassVar[int]
    ARGUMENTS_JSON_FIELD_NUMBER: _ClassVar[int]
    TAG_FIELD_NUMBER: _ClassVar[int]
    UNSET_JSON_FIELD_NUMBER: _ClassVar[int]
    index: int
    tool: str
    arguments_json: str
    tag: int
    unset_json: str
    def __init__(self, index: _Optional[int] = ..., tool: _Optional[str] = ..., arguments_json: _Optional[str] = ..., tag: _Optional[int] = ..., unset_json: _Optional[str] = ...) -> None: ...

class CallResponse(_message.Message):
    __slots__ = ("answer", "outcome")
    ANSWER_FIELD_NUMBER: _ClassVar[int]
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    answer: Answer
    outcome: Outcome
    def __init__(self, answer: _Optional[_Union[Answer, _Mapping]] = ..., outcome: _Optional[_Union[Outcome, _Mapping]] = ...) -> None: ...

class Answer(_message.Message):
    __slots__ = ("kind", "value_json", "error", "tag", "order_independent", "receipt", "failure_counts", "waits", "status", "lost", "tool_kind", "collection", "headroom", "chains", "editions", "shortcut")
    class Kind(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        KIND_UNSPECIFIED: _ClassVar[Answer.Kind]
        OK: _ClassVar[Answer.Kind]
        REFUSED: _ClassVar[Answer.Kind]
        HELD: _ClassVar[Answer.Kind]
        FAILED: _ClassVar[Answer.Kind]
    KIND_UNSPECIFIED: Answer.Kind
    OK: Answer.Kind
    REFUSED: Answer.Kind
    HELD: Answer.Kind
    FAILED: Answer.Kind
    class ToolKind(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        TOOL_KIND_UNSPECIFIED: _ClassVar[Answer.ToolKind]
        READS: _ClassVar[Answer.ToolKind]
        CHANGES: _ClassVar[Answer.ToolKind]
    TOOL_KIND_UNSPECIFIED: Answer.ToolKind
    READS: Answer.ToolKind
    CHANGES: Answer.ToolKind
    KIND_FIELD_NUMBER: _ClassVar[int]
    VALUE_JSON_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    TAG_FIELD_NUMBER: _ClassVar[int]
    ORDER_INDEPENDENT_FIELD_NUMBER: _ClassVar[int]
    RECEIPT_FIELD_NUMBER: _ClassVar[int]
    FAILURE_COUNTS_FIELD_NUMBER: _ClassVar[int]
    WAITS_FIELD_NUMBER: _ClassVar[int]
    STATUS_FIELD_NUMBER: _ClassVar[int]
    LOST_FIELD_NUMBER: _ClassVar[int]
    TOOL_KIND_FIELD_NUMBER: _ClassVar[int]
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    HEADROOM_FIELD_NUMBER: _ClassVar[int]
    CHAINS_FIELD_NUMBER: _ClassVar[int]
    EDITIONS_FIELD_NUMBER: _ClassVar[int]
    SHORTCUT_FIELD_NUMBER: _ClassVar[int]
    kind: Answer.Kind
    value_json: str
    error: Error
    tag: int
    order_independent: bool
    receipt: bytes
    failure_counts: bool
    waits: _containers.RepeatedCompositeFieldContainer[ServiceWait]
    status: int
    lost: str
    tool_kind: Answer.ToolKind
    collection: str
    headroom: _containers.RepeatedCompositeFieldContainer[Headroom]
    chains: bool
    editions: _containers.RepeatedScalarFieldContainer[int]
    shortcut: Shortcut
    def __init__(self, kind: _Optional[_Union[Answer.Kind, str]] = ..., value_json: _Optional[str] = ..., error: _Optional[_Union[Error, _Mapping]] = ..., tag: _Optional[int] = ..., order_independent: bool = ..., receipt: _Optional[bytes] = ..., failure_counts: bool = ..., waits: _Optional[_Iterable[_Union[ServiceWait, _Mapping]]] = ..., status: _Optional[int] = ..., lost: _Optional[str] = ..., tool_kind: _Optional[_Union[Answer.ToolKind, str]] = ..., collection: _Optional[str] = ..., headroom: _Optional[_Iterable[_Union[Headroom, _Mapping]]] = ..., chains: bool = ..., editions: _Optional[_Iterable[int]] = ..., shortcut: _Optional[_Union[Shortcut, _Mapping]] = ...) -> None: ...

class Headroom(_message.Message):
    __slots__ = ("tool", "max_amount", "tag", "edition")
    TOOL_FIELD_NUMBER: _ClassVar[int]
    MAX_AMOUNT_FIELD_NUMBER: _ClassVar[int]
    TAG_FIELD_NUMBER: _ClassVar[int]
    EDITION_FIELD_NUMBER: _ClassVar[int]
    tool: str
    max_amount: int
    tag: int
    edition: int
    def __init__(self, tool: _Optional[str] = ..., max_amount: _Optional[int] = ..., tag: _Optional[int] = ..., edition: _Optional[int] = ...) -> None: ...

class ServiceWait(_message.Message):
    __slots__ = ("answered", "elapsed_us", "service_us")
    ANSWERED_FIELD_NUMBER: _ClassVar[int]
    ELAPSED_US_FIELD_NUMBER: _ClassVar[int]
    SERVICE_US_FIELD_NUMBER: _ClassVar[int]
    answered: bool
    elapsed_us: int
    service_us: int
    def __init__(self, answered: bool = ..., elapsed_us: _Optional[int] = ..., service_us: _Optional[int] = ...) -> None: ...

class CommitRequest(_message.Message):
    __slots__ = ("workflow", "attempt", "result_json", "run", "calls", "made", "decline", "slowest_step_ms", "submissions", "steps", "needs_worker", "relied_on", "covered", "saw_refusal", "unseen", "skipped", "fence")
    WORKFLOW_FIELD_NUMBER: _ClassVar[int]
    ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    RESULT_JSON_FIELD_NUMBER: _ClassVar[int]
    RUN_FIELD_NUMBER: _ClassVar[int]
    CALLS_FIELD_NUMBER: _ClassVar[int]
    MADE_FIELD_NUMBER: _ClassVar[int]
    DECLINE_FIELD_NUMBER: _ClassVar[int]
    SLOWEST_STEP_MS_FIELD_NUMBER: _ClassVar[int]
    SUBMISSIONS_FIELD_NUMBER: _ClassVar[int]
    STEPS_FIELD_NUMBER: _ClassVar[int]
    NEEDS_WORKER_FIELD_NUMBER: _ClassVar[int]
    RELIED_ON_FIELD_NUMBER: _ClassVar[int]
    COVERED_FIELD_NUMBER: _ClassVar[int]
    SAW_REFUSAL_FIELD_NUMBER: _ClassVar[int]
    UNSEEN_FIELD_NUMBER: _ClassVar[int]
    SKIPPED_FIELD_NUMBER: _ClassVar[int]
    FENCE_FIELD_NUMBER: _ClassVar[int]
    workflow: str
    attempt: int
    result_json: str
    run: int
    calls: int
    made: _containers.RepeatedCompositeFieldContainer[MadeCall]
    decline: str
    slowest_step_ms: int
    submissions: _containers.RepeatedCompositeFieldContainer[SubmitRequest]
    steps: _containers.RepeatedCompositeFieldContainer[HistoryStep]
    needs_worker: bool
    relied_on: _containers.RepeatedCompositeFieldContainer[Tool]
    covered: _containers.RepeatedScalarFieldContainer[str]
    saw_refusal: bool
    unseen: _containers.RepeatedScalarFieldContainer[str]
    skipped: _containers.RepeatedCompositeFieldContainer[SkippedRepeat]
    fence: Fence
    def __init__(self, workflow: _Optional[str] = ..., attempt: _Optional[int] = ..., result_json: _Optional[str] = ..., run: _Optional[int] = ..., calls: _Optional[int] = ..., made: _Optional[_Iterable[_Union[MadeCall, _Mapping]]] = ..., decline: _Optional[str] = ..., slowest_step_ms: _Optional[int] = ..., submissions: _Optional[_Iterable[_Union[SubmitRequest, _Mapping]]] = ..., steps: _Optional[_Iterable[_Union[HistoryStep, _Mapping]]] = ..., needs_worker: bool = ..., relied_on: _Optional[_Iterable[_Union[Tool, _Mapping]]] = ..., covered: _Optional[_Iterable[str]] = ..., saw_refusal: bool = ..., unseen: _Optional[_Iterable[str]] = ..., skipped: _Optional[_Iterable[_Union[SkippedRepeat, _Mapping]]] = ..., fence: _Optional[_Union[Fence, str]] = ...) -> None: ...

class CommitResponse(_message.Message):
    __slots__ = ("outcome", "repair")
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    REPAIR_FIELD_NUMBER: _ClassVar[int]
    outcome: Outcome
    repair: Repair
    def __init__(self, outcome: _Optional[_Union[Outcome, _Mapping]] = ..., repair: _Optional[_Union[Repair, _Mapping]] = ...) -> None: ...

class Repair(_message.Message):
    __slots__ = ("answers", "changes", "placeholder_prefix", "tools", "pending")
    ANSWERS_FIELD_NUMBER: _ClassVar[int]
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    PLACEHOLDER_PREFIX_FIELD_NUMBER: _ClassVar[int]
    TOOLS_FIELD_NUMBER: _ClassVar[int]
    PENDING_FIELD_NUMBER: _ClassVar[int]
    answers: _containers.RepeatedCompositeFieldContainer[Answer]
    changes: _containers.RepeatedCompositeFieldContainer[Change]
    placeholder_prefix: str
    tools: _containers.RepeatedCompositeFieldContainer[Tool]
    pending: bool
    def __init__(self, answers: _Optional[_Iterable[_Union[Answer, _Mapping]]] = ..., changes: _Optional[_Iterable[_Union[Change, _Mapping]]] = ..., placeholder_prefix: _Optional[str] = ..., tools: _Optional[_Iterable[_Union[Tool, _Mapping]]] = ..., pending: bool = ...) -> None: ...

class Change(_message.Message):
    __slots__ = ("index", "tool", "arguments_json", "description")
    INDEX_FIELD_NUMBER: _ClassVar[int]
    TOOL_FIELD_NUMBER: _ClassVar[int]
    ARGUMENTS_JSON_FIELD_NUMBER: _ClassVar[int]
    DESCRIPTION_FIELD_NUMBER: _ClassVar[int]
    index: int
    tool: str
    arguments_json: str
    description: str
    def __init__(self, index: _Optional[int] = ..., tool: _Optional[str] = ..., arguments_json: _Optional[str] = ..., description: _Optional[str] = ...) -> None: ...

class AbortRequest(_message.Message):
    __slots__ = ("workflow", "attempt", "reason", "grant", "stepless", "for_good")
    WORKFLOW_FIELD_NUMBER: _ClassVar[int]
    ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    GRANT_FIELD_NUMBER: _ClassVar[int]
    STEPLESS_FIELD_NUMBER: _ClassVar[int]
    FOR_GOOD_FIELD_NUMBER: _ClassVar[int]
    workflow: str
    attempt: int
    reason: str
    grant: int
    stepless: bool
    for_good: bool
    def __init__(self, workflow: _Optional[str] = ..., attempt: _Optional[int] = ..., reason: _Optional[str] = ..., grant: _Optional[int] = ..., stepless: bool = ..., for_good: bool = ...) -> None: ...

class SkippedRepeat(_message.Message):
    __slots__ = ("tool", "from_call", "after_calls", "excused_calls", "unseen_changes")
    TOOL_FIELD_NUMBER: _ClassVar[int]
    FROM_CALL_FIELD_NUMBER: _ClassVar[int]
    AFTER_CALLS_FIELD_NUMBER: _ClassVar[int]
    EXCUSED_CALLS_FIELD_NUMBER: _ClassVar[int]
    UNSEEN_CHANGES_FIELD_NUMBER: _ClassVar[int]
    tool: str
    from_call: int
    after_calls: int
    excused_calls: _containers.RepeatedScalarFieldContainer[int]
    unseen_changes: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, tool: _Optional[str] = ..., from_call: _Optional[int] = ..., after_calls: _Optional[int] = ..., excused_calls: _Optional[_Iterable[int]] = ..., unseen_changes: _Optional[_Iterable[str]] = ...) -> None: ...

class GetOutcomeRequest(_message.Message):
    __slots__ = ("workflow",)
    WORKFLOW_FIELD_NUMBER: _ClassVar[int]
    workflow: str
    def __init__(self, workflow: _Optional[str] = ...) -> None: ...

class Outcome(_message.Message):
    __slots__ = ("state", "attempt", "epoch", "result_json", "error", "declined", "unchecked", "approved_by", "input_digest", "answer_digests", "signal_digest", "id_undecided")
    class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        UNKNOWN: _ClassVar[Outcome.State]
        OPEN: _ClassVar[Outcome.State]
        COMMITTED: _ClassVar[Outcome.State]
        ABORTED: _ClassVar[Outcome.State]
    UNKNOWN: Outcome.State
    OPEN: Outcome.State
    COMMITTED: Outcome.State
    ABORTED: Outcome.State
    STATE_FIELD_NUMBER: _ClassVar[int]
    ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    RESULT_JSON_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    DECLINED_FIELD_NUMBER: _ClassVar[int]
    UNCHECKED_FIELD_NUMBER: _ClassVar[int]
    APPROVED_BY_FIELD_NUMBER: _ClassVar[int]
    INPUT_DIGEST_FIELD_NUMBER: _ClassVar[int]
    ANSWER_DIGESTS_FIELD_NUMBER: _ClassVar[int]
    SIGNAL_DIGEST_FIELD_NUMBER: _ClassVar[int]
    ID_UNDECIDED_FIELD_NUMBER: _ClassVar[int]
    state: Outcome.State
    attempt: int
    epoch: int
    result_json: str
    error: Error
    declined: bool
    unchecked: _containers.RepeatedScalarFieldContainer[str]
    approved_by: str
    input_digest: int
    answer_digests: _containers.RepeatedScalarFieldContainer[int]
    signal_digest: int
    id_undecided: bool
    def __init__(self, state: _Optional[_Union[Outcome.State, str]] = ..., attempt: _Optional[int] = ..., epoch: _Optional[int] = ..., result_json: _Optional[str] = ..., error: _Optional[_Union[Error, _Mapping]] = ..., declined: bool = ..., unchecked: _Optional[_Iterable[str]] = ..., approved_by: _Optional[str] = ..., input_digest: _Optional[int] = ..., answer_digests: _Optional[_Iterable[int]] = ..., signal_digest: _Optional[int] = ..., id_undecided: bool = ...) -> None: ...

class SubmitRequest(_message.Message):
    __slots__ = ("workflow", "name", "input_json", "at_ms", "delay_ms", "first_tried_ms", "key", "priority", "unset_json", "after", "children", "timeout_ms", "derived", "may_be_derived")
    WORKFLOW_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    INPUT_JSON_FIELD_NUMBER: _ClassVar[int]
    AT_MS_FIELD_NUMBER: _ClassVar[int]
    DELAY_MS_FIELD_NUMBER: _ClassVar[int]
    FIRST_TRIED_MS_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    PRIORITY_FIELD_NUMBER: _ClassVar[int]
    UNSET_JSON_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    CHILDREN_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    DERIVED_FIELD_NUMBER: _ClassVar[int]
    MAY_BE_DERIVED_FIELD_NUMBER: _ClassVar[int]
    workflow: str
    name: str
    input_json: str
    at_ms: int
    delay_ms: int
    first_tried_ms: int
    key: str
    priority: Priority
    unset_json: str
    after: After
    children: _containers.RepeatedScalarFieldContainer[str]
    timeout_ms: int
    derived: bool
    may_be_derived: bool
    def __init__(self, workflow: _Optional[str] = ..., name: _Optional[str] = ..., input_json: _Optional[str] = ..., at_ms: _Optional[int] = ..., delay_ms: _Optional[int] = ..., first_tried_ms: _Optional[int] = ..., key: _Optional[str] = ..., priority: _Optional[_Union[Priority, str]] = ..., unset_json: _Optional[str] = ..., after: _Optional[_Union[After, str]] = ..., children: _Optional[_Iterable[str]] = ..., timeout_ms: _Optional[int] = ..., derived: bool = ..., may_be_derived: bool = ...) -> None: ...

class SignalRequest(_message.Message):
    __slots__ = ("workflow", "value_json")
    WORKFLOW_FIELD_NUMBER: _ClassVar[int]
    VALUE_JSON_FIELD_NUMBER: _ClassVar[int]
    workflow: str
    value_json: str
    def __init__(self, workflow: _Optional[str] = ..., value_json: _Optional[str] = ...) -> None: ...

class SignalResponse(_message.Message):
    __slots__ = ("result", "early")
    class Result(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        RESULT_UNSPECIFIED: _ClassVar[SignalResponse.Result]
        ACCEPTED: _ClassVar[SignalResponse.Result]
        LATE: _ClassVar[SignalResponse.Result]
    RESULT_UNSPECIFIED: SignalResponse.Result
    ACCEPTED: SignalResponse.Result
    LATE: SignalResponse.Result
    RESULT_FIELD_NUMBER: _ClassVar[int]
    EARLY_FIELD_NUMBER: _ClassVar[int]
    result: SignalResponse.Result
    early: bool
    def __init__(self, result: _Optional[_Union[SignalResponse.Result, str]] = ..., early: bool = ...) -> None: ...

class Woke(_message.Message):
    __slots__ = ("timed_out", "signal_json", "effects", "children", "failure")
    TIMED_OUT_FIELD_NUMBER: _ClassVar[int]
    SIGNAL_JSON_FIELD_NUMBER: _ClassVar[int]
    EFFECTS_FIELD_NUMBER: _ClassVar[int]
    CHILDREN_FIELD_NUMBER: _ClassVar[int]
    FAILURE_FIELD_NUMBER: _ClassVar[int]
    timed_out: bool
    signal_json: str
    effects: _containers.RepeatedCompositeFieldContainer[Ending]
    children: _containers.RepeatedCompositeFieldContainer[Ending]
    failure: Ending
    def __init__(self, timed_out: bool = ..., signal_json: _Optional[str] = ..., effects: _Optional[_Iterable[_Union[Ending, _Mapping]]] = ..., children: _Optional[_Iterable[_Union[Ending, _Mapping]]] = ..., failure: _Optional[_Union[Ending, _Mapping]] = ...) -> None: ...

class Ending(_message.Message):
    __slots__ = ("state", "name", "workflow", "result_json", "too_large", "reason", "result_unknown")
    class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        PENDING: _ClassVar[Ending.State]
        DONE: _ClassVar[Ending.State]
        FAILED: _ClassVar[Ending.State]
        DROPPED: _ClassVar[Ending.State]
    PENDING: Ending.State
    DONE: Ending.State
    FAILED: Ending.State
    DROPPED: Ending.State
    STATE_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    WORKFLOW_FIELD_NUMBER: _ClassVar[int]
    RESULT_JSON_FIELD_NUMBER: _ClassVar[int]
    TOO_LARGE_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    RESULT_UNKNOWN_FIELD_NUMBER: _ClassVar[int]
    state: Ending.State
    name: str
    workflow: str
    result_json: str
    too_large: bool
    reason: str
    result_unknown: bool
    def __init__(self, state: _Optional[_Union[Ending.State, str]] = ..., name: _Optional[str] = ..., workflow: _Optional[str] = ..., result_json: _Optional[str] = ..., too_large: bool = ..., reason: _Optional[str] = ..., result_unknown: bool = ...) -> None: ...

class GetSubmissionRequest(_message.Message):
    __slots__ = ("workflow", "wait_ms")
    WORKFLOW_FIELD_NUMBER: _ClassVar[int]
    WAIT_MS_FIELD_NUMBER: _ClassVar[int]
    workflow: str
    wait_ms: int
    def __init__(self, workflow: _Optional[str] = ..., wait_ms: _Optional[int] = ...) -> None: ...

class Submission(_message.Message):
    __slots__ = ("workflow", "state", "outcome", "name", "position", "due_ms", "worker", "starts", "lost", "steps", "reason", "question", "key", "priority", "raised", "unfit", "asleep", "after", "awaited")
    class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        STATE_UNSPECIFIED: _ClassVar[Submission.State]
        WAITING: _ClassVar[Submission.State]
        RUNNING: _ClassVar[Submission.State]
        AWAITING_APPROVAL: _ClassVar[Submission.State]
        APPROVED: _ClassVar[Submission.State]
        PAUSED: _ClassVar[Submission.State]
        PARKED: _ClassVar[Submission.State]
        COMMITTED: _ClassVar[Submission.State]
        FAILED: _ClassVar[Submission.State]
    STATE_UNSPECIFIED: Submission.State
    WAITING: Submission.State
    RUNNING: Submission.State
    AWAITING_APPROVAL: Submission.State
    APPROVED: Submission.State
    PAUSED: Submission.State
    PARKED: Submission.State
    COMMITTED: Submission.State
    FAILED: Submission.State
    WORKFLOW_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    DUE_MS_FIELD_NUMBER: _ClassVar[int]
    WORKER_FIELD_NUMBER: _ClassVar[int]
    STARTS_FIELD_NUMBER: _ClassVar[int]
    LOST_FIELD_NUMBER: _ClassVar[int]
    STEPS_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    QUESTION_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    PRIORITY_FIELD_NUMBER: _ClassVar[int]
    RAISED_FIELD_NUMBER: _ClassVar[int]
    UNFIT_FIELD_NUMBER: _ClassVar[int]
    ASLEEP_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    AWAITED_FIELD_NUMBER: _ClassVar[int]
    workflow: str
    state: Submission.State
    outcome: Outcome
    name: str
    position: int
    due_ms: int
    worker: str
    starts: int
    lost: int
    steps: int
    reason: str
    question: Question
    key: str
    priority: Priority
    raised: int
    unfit: bool
    asleep: bool
    after: After
    awaited: int
    def __init__(self, workflow: _Optional[str] = ..., state: _Optional[_Union[Submission.State, str]] = ..., outcome: _Optional[_Union[Outcome, _Mapping]] = ..., name: _Optional[str] = ..., position: _Optional[int] = ..., due_ms: _Optional[int] = ..., worker: _Optional[str] = ..., starts: _Optional[int] = ..., lost: _Optional[int] = ..., steps: _Optional[int] = ..., reason: _Optional[str] = ..., question: _Optional[_Union[Question, _Mapping]] = ..., key: _Optional[str] = ..., priority: _Optional[_Union[Priority, str]] = ..., raised: _Optional[int] = ..., unfit: bool = ..., asleep: bool = ..., after: _Optional[_Union[After, str]] = ..., awaited: _Optional[int] = ...) -> None: ...

class Question(_message.Message):
    __slots__ = ("key", "value_json")
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_JSON_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    value_json: str
    def __init__(self, key: _Optional[bytes] = ..., value_json: _Optional[str] = ...) -> None: ...

class SteerRequest(_message.Message):
    __slots__ = ("workflow", "action", "key", "answer_json", "reason", "result_json", "in_bulk")
    class Action(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        ACTION_UNSPECIFIED: _ClassVar[SteerRequest.Action]
        ANSWER: _ClassVar[SteerRequest.Action]
        CANCEL: _ClassVar[SteerRequest.Action]
        RETRY: _ClassVar[SteerRequest.Action]
        DONE: _ClassVar[SteerRequest.Action]
    ACTION_UNSPECIFIED: SteerRequest.Action
    ANSWER: SteerRequest.Action
    CANCEL: SteerRequest.Action
    RETRY: SteerRequest.Action
    DONE: SteerRequest.Action
    WORKFLOW_FIELD_NUMBER: _ClassVar[int]
    ACTION_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    ANSWER_JSON_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    RESULT_JSON_FIELD_NUMBER: _ClassVar[int]
    IN_BULK_FIELD_NUMBER: _ClassVar[int]
    workflow: str
    action: SteerRequest.Action
    key: bytes
    answer_json: str
    reason: str
    result_json: str
    in_bulk: bool
    def __init__(self, workflow: _Optional[str] = ..., action: _Optional[_Union[SteerRequest.Action, str]] = ..., key: _Optional[bytes] = ..., answer_json: _Optional[str] = ..., reason: _Optional[str] = ..., result_json: _Optional[str] = ..., in_bulk: bool = ...) -> None: ...

class Take(_message.Message):
    __slots__ = ("lease", "names", "slots", "after", "reads_unset", "offers")
    LEASE_FIELD_NUMBER: _ClassVar[int]
    NAMES_FIELD_NUMBER: _ClassVar[int]
    SLOTS_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    READS_UNSET_FIELD_NUMBER: _ClassVar[int]
    OFFERS_FIELD_NUMBER: _ClassVar[int]
    lease: int
    names: _containers.RepeatedScalarFieldContainer[str]
    slots: int
    after: int
    reads_unset: bool
    offers: _containers.RepeatedCompositeFieldContainer[Offer]
    def __init__(self, lease: _Optional[int] = ..., names: _Optional[_Iterable[str]] = ..., slots: _Optional[int] = ..., after: _Optional[int] = ..., reads_unset: bool = ..., offers: _Optional[_Iterable[_Union[Offer, _Mapping]]] = ...) -> None: ...

class Offer(_message.Message):
    __slots__ = ("schema", "tries", "branches", "on_failure")
    SCHEMA_FIELD_NUMBER: _ClassVar[int]
    TRIES_FIELD_NUMBER: _ClassVar[int]
    BRANCHES_FIELD_NUMBER: _ClassVar[int]
    ON_FAILURE_FIELD_NUMBER: _ClassVar[int]
    schema: int
    tries: int
    branches: int
    on_failure: str
    def __init__(self, schema: _Optional[int] = ..., tries: _Optional[int] = ..., branches: _Optional[int] = ..., on_failure: _Optional[str] = ...) -> None: ...

class Assignments(_message.Message):
    __slots__ = ("assignments",)
    ASSIGNMENTS_FIELD_NUMBER: _ClassVar[int]
    assignments: _containers.RepeatedCompositeFieldContainer[Assignment]
    def __init__(self, assignments: _Optional[_Iterable[_Union[Assignment, _Mapping]]] = ...) -> None: ...

class Assignment(_message.Message):
    __slots__ = ("workflow", "name", "input_json", "grant", "attempt", "steps", "start", "unset_json", "input_digest", "winner", "woke")
    WORKFLOW_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    INPUT_JSON_FIELD_NUMBER: _ClassVar[int]
    GRANT_FIELD_NUMBER: _ClassVar[int]
    ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    STEPS_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    UNSET_JSON_FIELD_NUMBER: _ClassVar[int]
    INPUT_DIGEST_FIELD_NUMBER: _ClassVar[int]
    WINNER_FIELD_NUMBER: _ClassVar[int]
    WOKE_FIELD_NUMBER: _ClassVar[int]
    workflow: str
    name: str
    input_json: str
    grant: int
    attempt: int
    steps: _containers.RepeatedCompositeFieldContainer[RecordedStep]
    start: int
    unset_json: str
    input_digest: int
    winner: int
    woke: Woke
    def __init__(self, workflow: _Optional[str] = ..., name: _Optional[str] = ..., input_json: _Optional[str] = ..., grant: _Optional[int] = ..., attempt: _Optional[int] = ..., steps: _Optional[_Iterable[_Union[RecordedStep, _Mapping]]] = ..., start: _Optional[int] = ..., unset_json: _Optional[str] = ..., input_digest: _Optional[int] = ..., winner: _Optional[int] = ..., woke: _Optional[_Union[Woke, _Mapping]] = ...) -> None: ...

class RecordedStep(_message.Message):
    __slots__ = ("key", "result_json")
    KEY_FIELD_NUMBER: _ClassVar[int]
    RESULT_JSON_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    result_json: str
    def __init__(self, key: _Optional[bytes] = ..., result_json: _Optional[str] = ...) -> None: ...

class RecordSteps(_message.Message):
    __slots__ = ("workflow", "grant", "steps")
    WORKFLOW_FIELD_NUMBER: _ClassVar[int]
    GRANT_FIELD_NUMBER: _ClassVar[int]
    STEPS_FIELD_NUMBER: _ClassVar[int]
    workflow: str
    grant: int
    steps: _containers.RepeatedCompositeFieldContainer[RecordedStep]
    def __init__(self, workflow: _Optional[str] = ..., grant: _Optional[int] = ..., steps: _Optional[_Iterable[_Union[RecordedStep, _Mapping]]] = ...) -> None: ...

class Release(_message.Message):
    __slots__ = ("workflow", "grant", "kind", "reason", "question", "retry_after_ms", "attempt", "question_number", "saw_refusal")
    class Kind(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        RETRY: _ClassVar[Release.Kind]
        HUNG: _ClassVar[Release.Kind]
        FAIL: _ClassVar[Release.Kind]
        PAUSE: _ClassVar[Release.Kind]
        RAISED: _ClassVar[Release.Kind]
        PARK: _ClassVar[Release.Kind]
        UNFIT: _ClassVar[Release.Kind]
    RETRY: Release.Kind
    HUNG: Release.Kind
    FAIL: Release.Kind
    PAUSE: Release.Kind
    RAISED: Release.Kind
    PARK: Release.Kind
    UNFIT: Release.Kind
    WORKFLOW_FIELD_NUMBER: _ClassVar[int]
    GRANT_FIELD_NUMBER: _ClassVar[int]
    KIND_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    QUESTION_FIELD_NUMBER: _ClassVar[int]
    RETRY_AFTER_MS_FIELD_NUMBER: _ClassVar[int]
    ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    QUESTION_NUMBER_FIELD_NUMBER: _ClassVar[int]
    SAW_REFUSAL_FIELD_NUMBER: _ClassVar[int]
    workflow: str
    grant: int
    kind: Release.Kind
    reason: str
    question: Question
    retry_after_ms: int
    attempt: int
    question_number: int
    saw_refusal: bool
    def __init__(self, workflow: _Optional[str] = ..., grant: _Optional[int] = ..., kind: _Optional[_Union[Release.Kind, str]] = ..., reason: _Optional[str] = ..., question: _Optional[_Union[Question, _Mapping]] = ..., retry_after_ms: _Optional[int] = ..., attempt: _Optional[int] = ..., question_number: _Optional[int] = ..., saw_refusal: bool = ...) -> None: ...

class Acknowledgement(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ListSubmissionsRequest(_message.Message):
    __slots__ = ("after", "limit", "state", "asleep")
    AFTER_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    ASLEEP_FIELD_NUMBER: _ClassVar[int]
    after: int
    limit: int
    state: Submission.State
    asleep: bool
    def __init__(self, after: _Optional[int] = ..., limit: _Optional[int] = ..., state: _Optional[_Union[Submission.State, str]] = ..., asleep: bool = ...) -> None: ...

class ListSchedulesRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ListSchedulesResponse(_message.Message):
    __slots__ = ("schedules",)
    SCHEDULES_FIELD_NUMBER: _ClassVar[int]
    schedules: _containers.RepeatedCompositeFieldContainer[Schedule]
    def __init__(self, schedules: _Optional[_Iterable[_Union[Schedule, _Mapping]]] = ...) -> None: ...

class Schedule(_message.Message):
    __slots__ = ("name", "cron", "zone", "workflow_name", "next_ms", "last_workflow", "runs", "skipped", "offered")
    NAME_FIELD_NUMBER: _ClassVar[int]
    CRON_FIELD_NUMBER: _ClassVar[int]
    ZONE_FIELD_NUMBER: _ClassVar[int]
    WORKFLOW_NAME_FIELD_NUMBER: _ClassVar[int]
    NEXT_MS_FIELD_NUMBER: _ClassVar[int]
    LAST_WORKFLOW_FIELD_NUMBER: _ClassVar[int]
    RUNS_FIELD_NUMBER: _ClassVar[int]
    SKIPPED_FIELD_NUMBER: _ClassVar[int]
    OFFERED_FIELD_NUMBER: _ClassVar[int]
    name: str
    cron: str
    zone: str
    workflow_name: str
    next_ms: int
    last_workflow: str
    runs: int
    skipped: int
    offered: bool
    def __init__(self, name: _Optional[str] = ..., cron: _Optional[str] = ..., zone: _Optional[str] = ..., workflow_name: _Optional[str] = ..., next_ms: _Optional[int] = ..., last_workflow: _Optional[str] = ..., runs: _Optional[int] = ..., skipped: _Optional[int] = ..., offered: bool = ...) -> None: ...

class ListSubmissionsResponse(_message.Message):
    __slots__ = ("submissions",)
    SUBMISSIONS_FIELD_NUMBER: _ClassVar[int]
    submissions: _containers.RepeatedCompositeFieldContainer[Submission]
    def __init__(self, submissions: _Optional[_Iterable[_Union[Submission, _Mapping]]] = ...) -> None: ...

class Error(_message.Message):
    __slots__ = ("code", "message", "retryable", "retry_after_ms", "raised")
    class Code(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        CODE_UNSPECIFIED: _ClassVar[Error.Code]
        INVALID: _ClassVar[Error.Code]
        UNKNOWN_TOOL: _ClassVar[Error.Code]
        TOO_LARGE: _ClassVar[Error.Code]
        ID_REUSED: _ClassVar[Error.Code]
        NOT_FOUND: _ClassVar[Error.Code]
        SEALED: _ClassVar[Error.Code]
        REFUSED: _ClassVar[Error.Code]
        SERVICE_FAILED: _ClassVar[Error.Code]
        OVERLOADED: _ClassVar[Error.Code]
        LEASE_LOST: _ClassVar[Error.Code]
        DEADLINE: _ClassVar[Error.Code]
        DEADLOCK: _ClassVar[Error.Code]
        REQUESTED: _ClassVar[Error.Code]
        EXTERNAL_WRITE: _ClassVar[Error.Code]
        UNAVAILABLE: _ClassVar[Error.Code]
        DENIED: _ClassVar[Error.Code]
        REFUSED_AT_COMMIT: _ClassVar[Error.Code]
        SUSPENDED: _ClassVar[Error.Code]
        FAILED: _ClassVar[Error.Code]
        FORGOTTEN: _ClassVar[Error.Code]
    CODE_UNSPECIFIED: Error.Code
    INVALID: Error.Code
    UNKNOWN_TOOL: Error.Code
    TOO_LARGE: Error.Code
    ID_REUSED: Error.Code
    NOT_FOUND: Error.Code
    SEALED: Error.Code
    REFUSED: Error.Code
    SERVICE_FAILED: Error.Code
    OVERLOADED: Error.Code
    LEASE_LOST: Error.Code
    DEADLINE: Error.Code
    DEADLOCK: Error.Code
    REQUESTED: Error.Code
    EXTERNAL_WRITE: Error.Code
    UNAVAILABLE: Error.Code
    DENIED: Error.Code
    REFUSED_AT_COMMIT: Error.Code
    SUSPENDED: Error.Code
    FAILED: Error.Code
    FORGOTTEN: Error.Code
    CODE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    RETRYABLE_FIELD_NUMBER: _ClassVar[int]
    RETRY_AFTER_MS_FIELD_NUMBER: _ClassVar[int]
    RAISED_FIELD_NUMBER: _ClassVar[int]
    code: Error.Code
    message: str
    retryable: bool
    retry_after_ms: int
    raised: bool
    def __init__(self, code: _Optional[_Union[Error.Code, str]] = ..., message: _Optional[str] = ..., retryable: bool = ..., retry_after_ms: _Optional[int] = ..., raised: bool = ...) -> None: ...

class ListToolsRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ListToolsResponse(_message.Message):
    __slots__ = ("tools",)
    TOOLS_FIELD_NUMBER: _ClassVar[int]
    tools: _containers.RepeatedCompositeFieldContainer[Tool]
    def __init__(self, tools: _Optional[_Iterable[_Union[Tool, _Mapping]]] = ...) -> None: ...

class Tool(_message.Message):
    __slots__ = ("name", "description", "tier", "schema_json", "blind", "held", "needs_approval", "repeat", "collection", "hosted", "snapshot")
    NAME_FIELD_NUMBER: _ClassVar[int]
    DESCRIPTION_FIELD_NUMBER: _ClassVar[int]
    TIER_FIELD_NUMBER: _ClassVar[int]
    SCHEMA_JSON_FIELD_NUMBER: _ClassVar[int]
    BLIND_FIELD_NUMBER: _ClassVar[int]
    HELD_FIELD_NUMBER: _ClassVar[int]
    NEEDS_APPROVAL_FIELD_NUMBER: _ClassVar[int]
    REPEAT_FIELD_NUMBER: _ClassVar[int]
    COLLECTION_FIELD_NUMBER: _ClassVar[int]
    HOSTED_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    name: str
    description: str
    tier: str
    schema_json: str
    blind: bool
    held: bool
    needs_approval: bool
    repeat: bool
    collection: str
    hosted: bool
    snapshot: bool
    def __init__(self, name: _Optional[str] = ..., description: _Optional[str] = ..., tier: _Optional[str] = ..., schema_json: _Optional[str] = ..., blind: bool = ..., held: bool = ..., needs_approval: bool = ..., repeat: bool = ..., collection: _Optional[str] = ..., hosted: bool = ..., snapshot: bool = ...) -> None: ...

class GetStatusRequest(_message.Message):
    __slots__ = ("members", "may_be_owed")
    MEMBERS_FIELD_NUMBER: _ClassVar[int]
    MAY_BE_OWED_FIELD_NUMBER: _ClassVar[int]
    members: bool
    may_be_owed: bool
    def __init__(self, members: bool = ..., may_be_owed: bool = ...) -> None: ...

class Status(_message.Message):
    __slots__ = ("has_tokens", "leader", "epoch", "clock_us", "committed", "aborted", "repairs", "open", "waiting", "held_effects", "parked", "workers", "gateways", "services", "commands", "replicas", "connected", "approvals", "submissions", "parked_submissions", "unfit_submissions", "running_submissions", "submissions_wait_for", "names", "asleep_submissions", "shelf_bytes", "early_signals", "dropped_signals", "sole_writer_contradicted", "bounds_contradicted", "homes", "level", "closed", "unsettled", "lacks_markers", "short_of_disk", "open_promises", "oldest_promise_ms", "oldest_promise", "prepared", "has_been_at_level3")
    HAS_TOKENS_FIELD_NUMBER: _ClassVar[int]
    LEADER_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    CLOCK_US_FIELD_NUMBER: _ClassVar[int]
    COMMITTED_FIELD_NUMBER: _ClassVar[int]
    ABORTED_FIELD_NUMBER: _ClassVar[int]
    REPAIRS_FIELD_NUMBER: _ClassVar[int]
    OPEN_FIELD_NUMBER: _ClassVar[int]
    WAITING_FIELD_NUMBER: _ClassVar[int]
    HELD_EFFECTS_FIELD_NUMBER: _ClassVar[int]
    PARKED_FIELD_NUMBER: _ClassVar[int]
    WORKERS_FIELD_NUMBER: _ClassVar[int]
    GATEWAYS_FIELD_NUMBER: _ClassVar[int]
    SERVICES_FIELD_NUMBER: _ClassVar[int]
    COMMANDS_FIELD_NUMBER: _ClassVar[int]
    REPLICAS_FIELD_NUMBER: _ClassVar[int]
    CONNECTED_FIELD_NUMBER: _ClassVar[int]
    APPROVALS_FIELD_NUMBER: _ClassVar[int]
    SUBMISSIONS_FIELD_NUMBER: _ClassVar[int]
    PARKED_SUBMISSIONS_FIELD_NUMBER: _ClassVar[int]
    UNFIT_SUBMISSIONS_FIELD_NUMBER: _ClassVar[int]
    RUNNING_SUBMISSIONS_FIELD_NUMBER: _ClassVar[int]
    SUBMISSIONS_WAIT_FOR_FIELD_NUMBER: _ClassVar[int]
    NAMES_FIELD_NUMBER: _ClassVar[int]
    ASLEEP_SUBMISSIONS_FIELD_NUMBER: _ClassVar[int]
    SHELF_BYTES_FIELD_NUMBER: _ClassVar[int]
    EARLY_SIGNALS_FIELD_NUMBER: _ClassVar[int]
    DROPPED_SIGNALS_FIELD_NUMBER: _ClassVar[int]
    SOLE_WRITER_CONTRADICTED_FIELD_NUMBER: _ClassVar[int]
    BOUNDS_CONTRADICTED_FIELD_NUMBER: _ClassVar[int]
    HOMES_FIELD_NUMBER: _ClassVar[int]
    LEVEL_FIELD_NUMBER: _ClassVar[int]
    CLOSED_FIELD_NUMBER: _ClassVar[int]
    UNSETTLED_FIELD_NUMBER: _ClassVar[int]
    LACKS_MARKERS_FIELD_NUMBER: _ClassVar[int]
    SHORT_OF_DISK_FIELD_NUMBER: _ClassVar[int]
    OPEN_PROMISES_FIELD_NUMBER: _ClassVar[int]
    OLDEST_PROMISE_MS_FIELD_NUMBER: _ClassVar[int]
    OLDEST_PROMISE_FIELD_NUMBER: _ClassVar[int]
    PREPARED_FIELD_NUMBER: _ClassVar[int]
    HAS_BEEN_AT_LEVEL3_FIELD_NUMBER: _ClassVar[int]
    has_tokens: bool
    leader: int
    epoch: int
    clock_us: int
    committed: int
    aborted: int
    repairs: int
    open: int
    waiting: int
    held_effects: int
    parked: int
    workers: int
    gateways: int
    services: _containers.RepeatedCompositeFieldContainer[ServiceStatus]
    commands: int
    replicas: _containers.RepeatedCompositeFieldContainer[Replica]
    connected: _containers.RepeatedCompositeFieldContainer[Gateway]
    approvals: int
    submissions: int
    parked_submissions: int
    unfit_submissions: int
    running_submissions: int
    submissions_wait_for: _containers.RepeatedScalarFieldContainer[str]
    names: _containers.RepeatedCompositeFieldContainer[NameStatus]
    asleep_submissions: int
    shelf_bytes: int
    early_signals: int
    dropped_signals: int
    sole_writer_contradicted: _containers.RepeatedScalarFieldContainer[str]
    bounds_contradicted: _containers.RepeatedScalarFieldContainer[str]
    homes: _containers.RepeatedCompositeFieldContainer[Home]
    level: int
    closed: bool
    unsettled: _containers.RepeatedScalarFieldContainer[str]
    lacks_markers: bool
    short_of_disk: str
    open_promises: int
    oldest_promise_ms: int
    oldest_promise: str
    prepared: _containers.RepeatedCompositeFieldContainer[PreparedTransaction]
    has_been_at_level3: bool
    def __init__(self, has_tokens: bool = ..., leader: _Optional[int] = ..., epoch: _Optional[int] = ..., clock_us: _Optional[int] = ..., committed: _Optional[int] = ..., aborted: _Optional[int] = ..., repairs: _Optional[int] = ..., open: _Optional[int] = ..., waiting: _Optional[int] = ..., held_effects: _Optional[int] = ..., parked: _Optional[int] = ..., workers: _Optional[int] = ..., gateways: _Optional[int] = ..., services: _Optional[_Iterable[_Union[ServiceStatus, _Mapping]]] = ..., commands: _Optional[int] = ..., replicas: _Optional[_Iterable[_Union[Replica, _Mapping]]] = ..., connected: _Optional[_Iterable[_Union[Gateway, _Mapping]]] = ..., approvals: _Optional[int] = ..., submissions: _Optional[int] = ..., parked_submissions: _Optional[int] = ..., unfit_submissions: _Optional[int] = ..., running_submissions: _Optional[int] = ..., submissions_wait_for: _Optional[_Iterable[str]] = ..., names: _Optional[_Iterable[_Union[NameStatus, _Mapping]]] = ..., asleep_submissions: _Optional[int] = ..., shelf_bytes: _Optional[int] = ..., early_signals: _Optional[int] = ..., dropped_signals: _Optional[int] = ..., sole_writer_contradicted: _Optional[_Iterable[str]] = ..., bounds_contradicted: _Optional[_Iterable[str]] = ..., homes: _Optional[_Iterable[_Union[Home, _Mapping]]] = ..., level: _Optional[int] = ..., closed: bool = ..., unsettled: _Optional[_Iterable[str]] = ..., lacks_markers: bool = ..., short_of_disk: _Optional[str] = ..., open_promises: _Optional[int] = ..., oldest_promise_ms: _Optional[int] = ..., oldest_promise: _Optional[str] = ..., prepared: _Optional[_Iterable[_Union[PreparedTransaction, _Mapping]]] = ..., has_been_at_level3: bool = ...) -> None: ...

class NameStatus(_message.Message):
    __slots__ = ("name", "workers", "free_slots", "oldest_due_ms")
    NAME_FIELD_NUMBER: _ClassVar[int]
    WORKERS_FIELD_NUMBER: _ClassVar[int]
    FREE_SLOTS_FIELD_NUMBER: _ClassVar[int]
    OLDEST_DUE_MS_FIELD_NUMBER: _ClassVar[int]
    name: str
    workers: int
    free_slots: int
    oldest_due_ms: int
    def __init__(self, name: _Optional[str] = ..., workers: _Optional[int] = ..., free_slots: _Optional[int] = ..., oldest_due_ms: _Optional[int] = ...) -> None: ...

class PreparedTransaction(_message.Message):
    __slots__ = ("service", "name", "coordinator", "age_ms", "trouble")
    SERVICE_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    COORDINATOR_FIELD_NUMBER: _ClassVar[int]
    AGE_MS_FIELD_NUMBER: _ClassVar[int]
    TROUBLE_FIELD_NUMBER: _ClassVar[int]
    service: str
    name: str
    coordinator: str
    age_ms: int
    trouble: str
    def __init__(self, service: _Optional[str] = ..., name: _Optional[str] = ..., coordinator: _Optional[str] = ..., age_ms: _Optional[int] = ..., trouble: _Optional[str] = ...) -> None: ...

class Home(_message.Message):
    __slots__ = ("number", "in_use", "replicas", "answers", "lag_ms", "services", "feed_backlog", "trouble")
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    IN_USE_FIELD_NUMBER: _ClassVar[int]
    REPLICAS_FIELD_NUMBER: _ClassVar[int]
    ANSWERS_FIELD_NUMBER: _ClassVar[int]
    LAG_MS_FIELD_NUMBER: _ClassVar[int]
    SERVICES_FIELD_NUMBER: _ClassVar[int]
    FEED_BACKLOG_FIELD_NUMBER: _ClassVar[int]
    TROUBLE_FIELD_NUMBER: _ClassVar[int]
    number: int
    in_use: bool
    replicas: _containers.RepeatedCompositeFieldContainer[Replica]
    answers: bool
    lag_ms: int
    services: _containers.RepeatedCompositeFieldContainer[ServiceStatus]
    feed_backlog: int
    trouble: str
    def __init__(self, number: _Optional[int] = ..., in_use: bool = ..., replicas: _Optional[_Iterable[_Union[Replica, _Mapping]]] = ..., answers: bool = ..., lag_ms: _Optional[int] = ..., services: _Optional[_Iterable[_Union[ServiceStatus, _Mapping]]] = ..., feed_backlog: _Optional[int] = ..., trouble: _Optional[str] = ...) -> None: ...

class AddHomeRequest(_message.Message):
    __slots__ = ("number", "replicas")
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    REPLICAS_FIELD_NUMBER: _ClassVar[int]
    number: int
    replicas: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, number: _Optional[int] = ..., replicas: _Optional[_Iterable[str]] = ...) -> None: ...

class AddHomeResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class Replica(_message.Message):
    __slots__ = ("id", "address", "state", "reason", "term", "applied", "level", "health")
    class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        UNREACHABLE: _ClassVar[Replica.State]
        BEHIND: _ClassVar[Replica.State]
        FOLLOWER: _ClassVar[Replica.State]
        LEADER: _ClassVar[Replica.State]
        WRONG_CLUSTER: _ClassVar[Replica.State]
    UNREACHABLE: Replica.State
    BEHIND: Replica.State
    FOLLOWER: Replica.State
    LEADER: Replica.State
    WRONG_CLUSTER: Replica.State
    ID_FIELD_NUMBER: _ClassVar[int]
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    TERM_FIELD_NUMBER: _ClassVar[int]
    APPLIED_FIELD_NUMBER: _ClassVar[int]
    LEVEL_FIELD_NUMBER: _ClassVar[int]
    HEALTH_FIELD_NUMBER: _ClassVar[int]
    id: int
    address: str
    state: Replica.State
    reason: str
    term: int
    applied: int
    level: int
    health: ReplicaHealth
    def __init__(self, id: _Optional[int] = ..., address: _Optional[str] = ..., state: _Optional[_Union[Replica.State, str]] = ..., reason: _Optional[str] = ..., term: _Optional[int] = ..., applied: _Optional[int] = ..., level: _Optional[int] = ..., health: _Optional[_Union[ReplicaHealth, _Mapping]] = ...) -> None: ...

class ReplicaHealth(_message.Message):
    __slots__ = ("sick", "gateways", "ping_us", "write_us", "apply_us", "handovers", "since_handover_ms", "busy_us", "lag_us")
    SICK_FIELD_NUMBER: _ClassVar[int]
    GATEWAYS_FIELD_NUMBER: _ClassVar[int]
    PING_US_FIELD_NUMBER: _ClassVar[int]
    WRITE_US_FIELD_NUMBER: _ClassVar[int]
    APPLY_US_FIELD_NUMBER: _ClassVar[int]
    HANDOVERS_FIELD_NUMBER: _ClassVar[int]
    SINCE_HANDOVER_MS_FIELD_NUMBER: _ClassVar[int]
    BUSY_US_FIELD_NUMBER: _ClassVar[int]
    LAG_US_FIELD_NUMBER: _ClassVar[int]
    sick: bool
    gateways: int
    ping_us: int
    write_us: int
    apply_us: int
    handovers: int
    since_handover_ms: int
    busy_us: int
    lag_us: int
    def __init__(self, sick: bool = ..., gateways: _Optional[int] = ..., ping_us: _Optional[int] = ..., write_us: _Optional[int] = ..., apply_us: _Optional[int] = ..., handovers: _Optional[int] = ..., since_handover_ms: _Optional[int] = ..., busy_us: _Optional[int] = ..., lag_us: _Optional[int] = ...) -> None: ...

class UpgradeRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class UpgradeResponse(_message.Message):
    __slots__ = ("level",)
    LEVEL_FIELD_NUMBER: _ClassVar[int]
    level: int
    def __init__(self, level: _Optional[int] = ...) -> None: ...

class Gateway(_message.Message):
    __slots__ = ("name", "connected_ms", "level", "ping_us", "sick")
    NAME_FIELD_NUMBER: _ClassVar[int]
    CONNECTED_MS_FIELD_NUMBER: _ClassVar[int]
    LEVEL_FIELD_NUMBER: _ClassVar[int]
    PING_US_FIELD_NUMBER: _ClassVar[int]
    SICK_FIELD_NUMBER: _ClassVar[int]
    name: str
    connected_ms: int
    level: int
    ping_us: int
    sick: bool
    def __init__(self, name: _Optional[str] = ..., connected_ms: _Optional[int] = ..., level: _Optional[int] = ..., ping_us: _Optional[int] = ..., sick: bool = ...) -> None: ...

class ServiceStatus(_message.Message):
    __slots__ = ("name", "owed", "in_flight", "postponed", "may_be_owed", "slowed_to", "paused", "last_error", "last_error_ago_ms", "shutouts", "refuses_commits", "hold_up")
    NAME_FIELD_NUMBER: _ClassVar[int]
    OWED_FIELD_NUMBER: _ClassVar[int]
    IN_FLIGHT_FIELD_NUMBER: _ClassVar[int]
    POSTPONED_FIELD_NUMBER: _ClassVar[int]
    MAY_BE_OWED_FIELD_NUMBER: _ClassVar[int]
    SLOWED_TO_FIELD_NUMBER: _ClassVar[int]
    PAUSED_FIELD_NUMBER: _ClassVar[int]
    LAST_ERROR_FIELD_NUMBER: _ClassVar[int]
    LAST_ERROR_AGO_MS_FIELD_NUMBER: _ClassVar[int]
    SHUTOUTS_FIELD_NUMBER: _ClassVar[int]
    REFUSES_COMMITS_FIELD_NUMBER: _ClassVar[int]
    HOLD_UP_FIELD_NUMBER: _ClassVar[int]
    name: str
    owed: int
    in_flight: int
    postponed: int
    may_be_owed: int
    slowed_to: float
    paused: bool
    last_error: str
    last_error_ago_ms: int
    shutouts: _containers.RepeatedScalarFieldContainer[int]
    refuses_commits: bool
    hold_up: str
    def __init__(self, name: _Optional[str] = ..., owed: _Optional[int] = ..., in_flight: _Optional[int] = ..., postponed: _Optional[int] = ..., may_be_owed: _Optional[int] = ..., slowed_to: _Optional[float] = ..., paused: bool = ..., last_error: _Optional[str] = ..., last_error_ago_ms: _Optional[int] = ..., shutouts: _Optional[_Iterable[int]] = ..., refuses_commits: bool = ..., hold_up: _Optional[str] = ...) -> None: ...

class GetActivityRequest(_message.Message):
    __slots__ = ("window_ms", "limit")
    WINDOW_MS_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    window_ms: int
    limit: int
    def __init__(self, window_ms: _Optional[int] = ..., limit: _Optional[int] = ...) -> None: ...

class Activity(_message.Message):
    __slots__ = ("window_ms", "commits", "wait_p50_us", "wait_p99_us", "wait_max_us", "resources")
    WINDOW_MS_FIELD_NUMBER: _ClassVar[int]
    COMMITS_FIELD_NUMBER: _ClassVar[int]
    WAIT_P50_US_FIELD_NUMBER: _ClassVar[int]
    WAIT_P99_US_FIELD_NUMBER: _ClassVar[int]
    WAIT_MAX_US_FIELD_NUMBER: _ClassVar[int]
    RESOURCES_FIELD_NUMBER: _ClassVar[int]
    window_ms: int
    commits: int
    wait_p50_us: int
    wait_p99_us: int
    wait_max_us: int
    resources: _containers.RepeatedCompositeFieldContainer[HotResource]
    def __init__(self, window_ms: _Optional[int] = ..., commits: _Optional[int] = ..., wait_p50_us: _Optional[int] = ..., wait_p99_us: _Optional[int] = ..., wait_max_us: _Optional[int] = ..., resources: _Optional[_Iterable[_Union[HotResource, _Mapping]]] = ...) -> None: ...

class HotResource(_message.Message):
    __slots__ = ("resource", "waiting", "frontier", "repairs", "calls")
    RESOURCE_FIELD_NUMBER: _ClassVar[int]
    WAITING_FIELD_NUMBER: _ClassVar[int]
    FRONTIER_FIELD_NUMBER: _ClassVar[int]
    REPAIRS_FIELD_NUMBER: _ClassVar[int]
    CALLS_FIELD_NUMBER: _ClassVar[int]
    resource: str
    waiting: int
    frontier: str
    repairs: int
    calls: int
    def __init__(self, resource: _Optional[str] = ..., waiting: _Optional[int] = ..., frontier: _Optional[str] = ..., repairs: _Optional[int] = ..., calls: _Optional[int] = ...) -> None: ...

class GetTimelineRequest(_message.Message):
    __slots__ = ("workflow",)
    WORKFLOW_FIELD_NUMBER: _ClassVar[int]
    workflow: str
    def __init__(self, workflow: _Optional[str] = ...) -> None: ...

class Timeline(_message.Message):
    __slots__ = ("events", "kept_ms")
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    KEPT_MS_FIELD_NUMBER: _ClassVar[int]
    events: _containers.RepeatedCompositeFieldContainer[Event]
    kept_ms: int
    def __init__(self, events: _Optional[_Iterable[_Union[Event, _Mapping]]] = ..., kept_ms: _Optional[int] = ...) -> None: ...

class Event(_message.Message):
    __slots__ = ("kind", "attempt", "ago_us", "took_us", "service_us", "name", "tier", "resource", "result")
    class Kind(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        KIND_UNSPECIFIED: _ClassVar[Event.Kind]
        BEGIN: _ClassVar[Event.Kind]
        CALL: _ClassVar[Event.Kind]
        SEAL: _ClassVar[Event.Kind]
        REPAIR: _ClassVar[Event.Kind]
        COMMIT: _ClassVar[Event.Kind]
        ABORT: _ClassVar[Event.Kind]
        RELEASE: _ClassVar[Event.Kind]
        UNDO: _ClassVar[Event.Kind]
    KIND_UNSPECIFIED: Event.Kind
    BEGIN: Event.Kind
    CALL: Event.Kind
    SEAL: Event.Kind
    REPAIR: Event.Kind
    COMMIT: Event.Kind
    ABORT: Event.Kind
    RELEASE: Event.Kind
    UNDO: Event.Kind
    KIND_FIELD_NUMBER: _ClassVar[int]
    ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    AGO_US_FIELD_NUMBER: _ClassVar[int]
    TOOK_US_FIELD_NUMBER: _ClassVar[int]
    SERVICE_US_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    TIER_FIELD_NUMBER: _ClassVar[int]
    RESOURCE_FIELD_NUMBER: _ClassVar[int]
    RESULT_FIELD_NUMBER: _ClassVar[int]
    kind: Event.Kind
    attempt: int
    ago_us: int
    took_us: int
    service_us: int
    name: str
    tier: str
    resource: str
    result: str
    def __init__(self, kind: _Optional[_Union[Event.Kind, str]] = ..., attempt: _Optional[int] = ..., ago_us: _Optional[int] = ..., took_us: _Optional[int] = ..., service_us: _Optional[int] = ..., name: _Optional[str] = ..., tier: _Optional[str] = ..., resource: _Optional[str] = ..., result: _Optional[str] = ...) -> None: ...

class ListLeasesRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ListLeasesResponse(_message.Message):
    __slots__ = ("leases",)
    LEASES_FIELD_NUMBER: _ClassVar[int]
    leases: _containers.RepeatedCompositeFieldContainer[Lease]
    def __init__(self, leases: _Optional[_Iterable[_Union[Lease, _Mapping]]] = ...) -> None: ...

class ListWorkflowsRequest(_message.Message):
    __slots__ = ("workflow", "limit", "waiting")
    WORKFLOW_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    WAITING_FIELD_NUMBER: _ClassVar[int]
    workflow: str
    limit: int
    waiting: bool
    def __init__(self, workflow: _Optional[str] = ..., limit: _Optional[int] = ..., waiting: bool = ...) -> None: ...

class ListWorkflowsResponse(_message.Message):
    __slots__ = ("workflows",)
    WORKFLOWS_FIELD_NUMBER: _ClassVar[int]
    workflows: _containers.RepeatedCompositeFieldContainer[Workflow]
    def __init__(self, workflows: _Optional[_Iterable[_Union[Workflow, _Mapping]]] = ...) -> None: ...

class Workflow(_message.Message):
    __slots__ = ("workflow", "attempt", "worker", "timestamp", "age_ms", "sealed", "repairs", "claims", "waits", "approval", "detached")
    WORKFLOW_FIELD_NUMBER: _ClassVar[int]
    ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    WORKER_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    AGE_MS_FIELD_NUMBER: _ClassVar[int]
    SEALED_FIELD_NUMBER: _ClassVar[int]
    REPAIRS_FIELD_NUMBER: _ClassVar[int]
    CLAIMS_FIELD_NUMBER: _ClassVar[int]
    WAITS_FIELD_NUMBER: _ClassVar[int]
    APPROVAL_FIELD_NUMBER: _ClassVar[int]
    DETACHED_FIELD_NUMBER: _ClassVar[int]
    workflow: str
    attempt: int
    worker: str
    timestamp: int
    age_ms: int
    sealed: bool
    repairs: int
    claims: _containers.RepeatedScalarFieldContainer[str]
    waits: _containers.RepeatedCompositeFieldContainer[Wait]
    approval: Approval
    detached: bool
    def __init__(self, workflow: _Optional[str] = ..., attempt: _Optional[int] = ..., worker: _Optional[str] = ..., timestamp: _Optional[int] = ..., age_ms: _Optional[int] = ..., sealed: bool = ..., repairs: _Optional[int] = ..., claims: _Optional[_Iterable[str]] = ..., waits: _Optional[_Iterable[_Union[Wait, _Mapping]]] = ..., approval: _Optional[_Union[Approval, _Mapping]] = ..., detached: bool = ...) -> None: ...

class Wait(_message.Message):
    __slots__ = ("resource", "holder", "for_ms", "frontier", "queue_ms", "turn_ms", "reason")
    RESOURCE_FIELD_NUMBER: _ClassVar[int]
    HOLDER_FIELD_NUMBER: _ClassVar[int]
    FOR_MS_FIELD_NUMBER: _ClassVar[int]
    FRONTIER_FIELD_NUMBER: _ClassVar[int]
    QUEUE_MS_FIELD_NUMBER: _ClassVar[int]
    TURN_MS_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    resource: str
    holder: str
    for_ms: int
    frontier: str
    queue_ms: int
    turn_ms: int
    reason: str
    def __init__(self, resource: _Optional[str] = ..., holder: _Optional[str] = ..., for_ms: _Optional[int] = ..., frontier: _Optional[str] = ..., queue_ms: _Optional[int] = ..., turn_ms: _Optional[int] = ..., reason: _Optional[str] = ...) -> None: ...

class ListOwedRequest(_message.Message):
    __slots__ = ("workflow",)
    WORKFLOW_FIELD_NUMBER: _ClassVar[int]
    workflow: str
    def __init__(self, workflow: _Optional[str] = ...) -> None: ...

class ListOwedResponse(_message.Message):
    __slots__ = ("owed", "services", "missing")
    OWED_FIELD_NUMBER: _ClassVar[int]
    SERVICES_FIELD_NUMBER: _ClassVar[int]
    MISSING_FIELD_NUMBER: _ClassVar[int]
    owed: _containers.RepeatedCompositeFieldContainer[Owed]
    services: _containers.RepeatedCompositeFieldContainer[ServiceStatus]
    missing: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, owed: _Optional[_Iterable[_Union[Owed, _Mapping]]] = ..., services: _Optional[_Iterable[_Union[ServiceStatus, _Mapping]]] = ..., missing: _Optional[_Iterable[str]] = ...) -> None: ...

class Owed(_message.Message):
    __slots__ = ("effect", "round", "service", "tool", "compensation", "state", "failed_tries", "last_error")
    class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        STATE_UNSPECIFIED: _ClassVar[Owed.State]
        FOLLOWING: _ClassVar[Owed.State]
        QUEUED: _ClassVar[Owed.State]
        SENDING: _ClassVar[Owed.State]
        POSTPONED: _ClassVar[Owed.State]
    STATE_UNSPECIFIED: Owed.State
    FOLLOWING: Owed.State
    QUEUED: Owed.State
    SENDING: Owed.State
    POSTPONED: Owed.State
    EFFECT_FIELD_NUMBER: _ClassVar[int]
    ROUND_FIELD_NUMBER: _ClassVar[int]
    SERVICE_FIELD_NUMBER: _ClassVar[int]
    TOOL_FIELD_NUMBER: _ClassVar[int]
    COMPENSATION_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    FAILED_TRIES_FIELD_NUMBER: _ClassVar[int]
    LAST_ERROR_FIELD_NUMBER: _ClassVar[int]
    effect: int
    round: int
    service: str
    tool: str
    compensation: bool
    state: Owed.State
    failed_tries: int
    last_error: str
    def __init__(self, effect: _Optional[int] = ..., round: _Optional[int] = ..., service: _Optional[str] = ..., tool: _Optional[str] = ..., compensation: bool = ..., state: _Optional[_Union[Owed.State, str]] = ..., failed_tries: _Optional[int] = ..., last_error: _Optional[str] = ...) -> None: ...

class ListParkedRequest(_message.Message):
    __slots__ = ("after", "limit", "holds_up_resource", "holds_up_workflow")
    AFTER_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    HOLDS_UP_RESOURCE_FIELD_NUMBER: _ClassVar[int]
    HOLDS_UP_WORKFLOW_FIELD_NUMBER: _ClassVar[int]
    after: int
    limit: int
    holds_up_resource: str
    holds_up_workflow: str
    def __init__(self, after: _Optional[int] = ..., limit: _Optional[int] = ..., holds_up_resource: _Optional[str] = ..., holds_up_workflow: _Optional[str] = ...) -> None: ...

class ListParkedResponse(_message.Message):
    __slots__ = ("parked",)
    PARKED_FIELD_NUMBER: _ClassVar[int]
    parked: _containers.RepeatedCompositeFieldContainer[Parked]
    def __init__(self, parked: _Optional[_Iterable[_Union[Parked, _Mapping]]] = ...) -> None: ...

class Parked(_message.Message):
    __slots__ = ("effect", "workflow", "service", "tool", "arguments_json", "compensation", "in_doubt", "lost", "reason", "followers", "round", "key", "call_result_json", "has_followers_in_run")
    EFFECT_FIELD_NUMBER: _ClassVar[int]
    WORKFLOW_FIELD_NUMBER: _ClassVar[int]
    SERVICE_FIELD_NUMBER: _ClassVar[int]
    TOOL_FIELD_NUMBER: _ClassVar[int]
    ARGUMENTS_JSON_FIELD_NUMBER: _ClassVar[int]
    COMPENSATION_FIELD_NUMBER: _ClassVar[int]
    IN_DOUBT_FIELD_NUMBER: _ClassVar[int]
    LOST_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    FOLLOWERS_FIELD_NUMBER: _ClassVar[int]
    ROUND_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    CALL_RESULT_JSON_FIELD_NUMBER: _ClassVar[int]
    HAS_FOLLOWERS_IN_RUN_FIELD_NUMBER: _ClassVar[int]
    effect: int
    workflow: str
    service: str
    tool: str
    arguments_json: str
    compensation: bool
    in_doubt: bool
    lost: bool
    reason: str
    followers: _containers.RepeatedScalarFieldContainer[int]
    round: int
    key: str
    call_result_json: str
    has_followers_in_run: bool
    def __init__(self, effect: _Optional[int] = ..., workflow: _Optional[str] = ..., service: _Optional[str] = ..., tool: _Optional[str] = ..., arguments_json: _Optional[str] = ..., compensation: bool = ..., in_doubt: bool = ..., lost: bool = ..., reason: _Optional[str] = ..., followers: _Optional[_Iterable[int]] = ..., round: _Optional[int] = ..., key: _Optional[str] = ..., call_result_json: _Optional[str] = ..., has_followers_in_run: bool = ...) -> None: ...

class ResolveRequest(_message.Message):
    __slots__ = ("service", "without_hold", "effect", "action", "result_json", "round", "by", "inexact", "first_missing")
    class Action(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        ACTION_UNSPECIFIED: _ClassVar[ResolveRequest.Action]
        RETRY: _ClassVar[ResolveRequest.Action]
        DONE: _ClassVar[ResolveRequest.Action]
        GIVE_UP: _ClassVar[ResolveRequest.Action]
        GIVE_UP_AND_SEND_FOLLOWERS: _ClassVar[ResolveRequest.Action]
        GIVE_UP_AND_DROP_FOLLOWERS: _ClassVar[ResolveRequest.Action]
        RESEND: _ClassVar[ResolveRequest.Action]
        REPLAY: _ClassVar[ResolveRequest.Action]
        OPEN: _ClassVar[ResolveRequest.Action]
    ACTION_UNSPECIFIED: ResolveRequest.Action
    RETRY: ResolveRequest.Action
    DONE: ResolveRequest.Action
    GIVE_UP: ResolveRequest.Action
    GIVE_UP_AND_SEND_FOLLOWERS: ResolveRequest.Action
    GIVE_UP_AND_DROP_FOLLOWERS: ResolveRequest.Action
    RESEND: ResolveRequest.Action
    REPLAY: ResolveRequest.Action
    OPEN: ResolveRequest.Action
    SERVICE_FIELD_NUMBER: _ClassVar[int]
    WITHOUT_HOLD_FIELD_NUMBER: _ClassVar[int]
    EFFECT_FIELD_NUMBER: _ClassVar[int]
    ACTION_FIELD_NUMBER: _ClassVar[int]
    RESULT_JSON_FIELD_NUMBER: _ClassVar[int]
    ROUND_FIELD_NUMBER: _ClassVar[int]
    BY_FIELD_NUMBER: _ClassVar[int]
    INEXACT_FIELD_NUMBER: _ClassVar[int]
    FIRST_MISSING_FIELD_NUMBER: _ClassVar[int]
    service: str
    without_hold: bool
    effect: int
    action: ResolveRequest.Action
    result_json: str
    round: int
    by: str
    inexact: bool
    first_missing: str
    def __init__(self, service: _Optional[str] = ..., without_hold: bool = ..., effect: _Optional[int] = ..., action: _Optional[_Union[ResolveRequest.Action, str]] = ..., result_json: _Optional[str] = ..., round: _Optional[int] = ..., by: _Optional[str] = ..., inexact: bool = ..., first_missing: _Optional[str] = ...) -> None: ...

class ResolveResponse(_message.Message):
    __slots__ = ("replayed", "found", "kept", "in_doubt", "stopped")
    REPLAYED_FIELD_NUMBER: _ClassVar[int]
    FOUND_FIELD_NUMBER: _ClassVar[int]
    KEPT_FIELD_NUMBER: _ClassVar[int]
    IN_DOUBT_FIELD_NUMBER: _ClassVar[int]
    STOPPED_FIELD_NUMBER: _ClassVar[int]
    replayed: int
    found: int
    kept: int
    in_doubt: int
    stopped: str
    def __init__(self, replayed: _Optional[int] = ..., found: _Optional[int] = ..., kept: _Optional[int] = ..., in_doubt: _Optional[int] = ..., stopped: _Optional[str] = ...) -> None: ...

class GetConfigurationRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class Configuration(_message.Message):
    __slots__ = ("version", "text", "history", "declarations")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    TEXT_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    DECLARATIONS_FIELD_NUMBER: _ClassVar[int]
    version: int
    text: str
    history: _containers.RepeatedCompositeFieldContainer[Revision]
    declarations: _containers.RepeatedCompositeFieldContainer[Declaration]
    def __init__(self, version: _Optional[int] = ..., text: _Optional[str] = ..., history: _Optional[_Iterable[_Union[Revision, _Mapping]]] = ..., declarations: _Optional[_Iterable[_Union[Declaration, _Mapping]]] = ...) -> None: ...

class ForgetRequest(_message.Message):
    __slots__ = ("tool", "by")
    TOOL_FIELD_NUMBER: _ClassVar[int]
    BY_FIELD_NUMBER: _ClassVar[int]
    tool: str
    by: str
    def __init__(self, tool: _Optional[str] = ..., by: _Optional[str] = ...) -> None: ...

class Revision(_message.Message):
    __slots__ = ("version", "sha256", "by", "wall_ms")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    SHA256_FIELD_NUMBER: _ClassVar[int]
    BY_FIELD_NUMBER: _ClassVar[int]
    WALL_MS_FIELD_NUMBER: _ClassVar[int]
    version: int
    sha256: str
    by: str
    wall_ms: int
    def __init__(self, version: _Optional[int] = ..., sha256: _Optional[str] = ..., by: _Optional[str] = ..., wall_ms: _Optional[int] = ...) -> None: ...

class ConfigureRequest(_message.Message):
    __slots__ = ("text", "replaces", "park_unroutable", "keep_strings", "by")
    TEXT_FIELD_NUMBER: _ClassVar[int]
    REPLACES_FIELD_NUMBER: _ClassVar[int]
    PARK_UNROUTABLE_FIELD_NUMBER: _ClassVar[int]
    KEEP_STRINGS_FIELD_NUMBER: _ClassVar[int]
    BY_FIELD_NUMBER: _ClassVar[int]
    text: str
    replaces: int
    park_unroutable: bool
    keep_strings: bool
    by: str
    def __init__(self, text: _Optional[str] = ..., replaces: _Optional[int] = ..., park_unroutable: bool = ..., keep_strings: bool = ..., by: _Optional[str] = ...) -> None: ...

class ListResolutionsRequest(_message.Message):
    __slots__ = ("limit",)
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    limit: int
    def __init__(self, limit: _Optional[int] = ...) -> None: ...

class ListResolutionsResponse(_message.Message):
    __slots__ = ("resolutions",)
    RESOLUTIONS_FIELD_NUMBER: _ClassVar[int]
    resolutions: _containers.RepeatedCompositeFieldContainer[Resolution]
    def __init__(self, resolutions: _Optional[_Iterable[_Union[Resolution, _Mapping]]] = ...) -> None: ...

class Resolution(_message.Message):
    __slots__ = ("effect", "workflow", "service", "action", "by", "wall_ms")
    EFFECT_FIELD_NUMBER: _ClassVar[int]
    WORKFLOW_FIELD_NUMBER: _ClassVar[int]
    SERVICE_FIELD_NUMBER: _ClassVar[int]
    ACTION_FIELD_NUMBER: _ClassVar[int]
    BY_FIELD_NUMBER: _ClassVar[int]
    WALL_MS_FIELD_NUMBER: _ClassVar[int]
    effect: int
    workflow: str
    service: str
    action: ResolveRequest.Action
    by: str
    wall_ms: int
    def __init__(self, effect: _Optional[int] = ..., workflow: _Optional[str] = ..., service: _Optional[str] = ..., action: _Optional[_Union[ResolveRequest.Action, str]] = ..., by: _Optional[str] = ..., wall_ms: _Optional[int] = ...) -> None: ...

class ListApprovalsRequest(_message.Message):
    __slots__ = ("after", "limit")
    AFTER_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    after: int
    limit: int
    def __init__(self, after: _Optional[int] = ..., limit: _Optional[int] = ...) -> None: ...

class ListApprovalsResponse(_message.Message):
    __slots__ = ("pending", "decisions")
    PENDING_FIELD_NUMBER: _ClassVar[int]
    DECISIONS_FIELD_NUMBER: _ClassVar[int]
    pending: _containers.RepeatedCompositeFieldContainer[Approval]
    decisions: _containers.RepeatedCompositeFieldContainer[ApprovalDecision]
    def __init__(self, pending: _Optional[_Iterable[_Union[Approval, _Mapping]]] = ..., decisions: _Optional[_Iterable[_Union[ApprovalDecision, _Mapping]]] = ...) -> None: ...

class Approval(_message.Message):
    __slots__ = ("workflow", "attempt", "preview", "digest", "position", "age_ms", "left_ms")
    WORKFLOW_FIELD_NUMBER: _ClassVar[int]
    ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    PREVIEW_FIELD_NUMBER: _ClassVar[int]
    DIGEST_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    AGE_MS_FIELD_NUMBER: _ClassVar[int]
    LEFT_MS_FIELD_NUMBER: _ClassVar[int]
    workflow: str
    attempt: int
    preview: Preview
    digest: str
    position: int
    age_ms: int
    left_ms: int
    def __init__(self, workflow: _Optional[str] = ..., attempt: _Optional[int] = ..., preview: _Optional[_Union[Preview, _Mapping]] = ..., digest: _Optional[str] = ..., position: _Optional[int] = ..., age_ms: _Optional[int] = ..., left_ms: _Optional[int] = ...) -> None: ...

class Preview(_message.Message):
    __slots__ = ("effects",)
    EFFECTS_FIELD_NUMBER: _ClassVar[int]
    effects: _containers.RepeatedCompositeFieldContainer[Effect]
    def __init__(self, effects: _Optional[_Iterable[_Union[Effect, _Mapping]]] = ...) -> None: ...

class Effect(_message.Message):
    __slots__ = ("tool", "arguments_json", "tier", "hold", "referenced_as", "needs_approval")
    TOOL_FIELD_NUMBER: _ClassVar[int]
    ARGUMENTS_JSON_FIELD_NUMBER: _ClassVar[int]
    TIER_FIELD_NUMBER: _ClassVar[int]
    HOLD_FIELD_NUMBER: _ClassVar[int]
    REFERENCED_AS_FIELD_NUMBER: _ClassVar[int]
    NEEDS_APPROVAL_FIELD_NUMBER: _ClassVar[int]
    tool: str
    arguments_json: str
    tier: str
    hold: str
    referenced_as: str
    needs_approval: bool
    def __init__(self, tool: _Optional[str] = ..., arguments_json: _Optional[str] = ..., tier: _Optional[str] = ..., hold: _Optional[str] = ..., referenced_as: _Optional[str] = ..., needs_approval: bool = ...) -> None: ...

class ApprovalDecision(_message.Message):
    __slots__ = ("workflow", "digest", "kind", "reason", "by", "wall_ms")
    class Kind(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        KIND_UNSPECIFIED: _ClassVar[ApprovalDecision.Kind]
        APPROVE: _ClassVar[ApprovalDecision.Kind]
        DENY: _ClassVar[ApprovalDecision.Kind]
    KIND_UNSPECIFIED: ApprovalDecision.Kind
    APPROVE: ApprovalDecision.Kind
    DENY: ApprovalDecision.Kind
    WORKFLOW_FIELD_NUMBER: _ClassVar[int]
    DIGEST_FIELD_NUMBER: _ClassVar[int]
    KIND_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    BY_FIELD_NUMBER: _ClassVar[int]
    WALL_MS_FIELD_NUMBER: _ClassVar[int]
    workflow: str
    digest: str
    kind: ApprovalDecision.Kind
    reason: str
    by: str
    wall_ms: int
    def __init__(self, workflow: _Optional[str] = ..., digest: _Optional[str] = ..., kind: _Optional[_Union[ApprovalDecision.Kind, str]] = ..., reason: _Optional[str] = ..., by: _Optional[str] = ..., wall_ms: _Optional[int] = ...) -> None: ...

class JudgeResponse(_message.Message):
    __slots__ = ("late",)
    LATE_FIELD_NUMBER: _ClassVar[int]
    late: bool
    def __init__(self, late: bool = ...) -> None: ...

class ListHistoryRequest(_message.Message):
    __slots__ = ("prefix", "state", "tool", "since_ms", "until_ms", "limit", "cursor", "lost_effect")
    class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        ANY: _ClassVar[ListHistoryRequest.State]
        COMMITTED: _ClassVar[ListHistoryRequest.State]
        ABORTED: _ClassVar[ListHistoryRequest.State]
        DECLINED: _ClassVar[ListHistoryRequest.State]
        FAILED: _ClassVar[ListHistoryRequest.State]
    ANY: ListHistoryRequest.State
    COMMITTED: ListHistoryRequest.State
    ABORTED: ListHistoryRequest.State
    DECLINED: ListHistoryRequest.State
    FAILED: ListHistoryRequest.State
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    TOOL_FIELD_NUMBER: _ClassVar[int]
    SINCE_MS_FIELD_NUMBER: _ClassVar[int]
    UNTIL_MS_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    LOST_EFFECT_FIELD_NUMBER: _ClassVar[int]
    prefix: str
    state: ListHistoryRequest.State
    tool: str
    since_ms: int
    until_ms: int
    limit: int
    cursor: str
    lost_effect: int
    def __init__(self, prefix: _Optional[str] = ..., state: _Optional[_Union[ListHistoryRequest.State, str]] = ..., tool: _Optional[str] = ..., since_ms: _Optional[int] = ..., until_ms: _Optional[int] = ..., limit: _Optional[int] = ..., cursor: _Optional[str] = ..., lost_effect: _Optional[int] = ...) -> None: ...

class ListHistoryResponse(_message.Message):
    __slots__ = ("finished", "cursor", "searched_to_ms", "missing")
    FINISHED_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    SEARCHED_TO_MS_FIELD_NUMBER: _ClassVar[int]
    MISSING_FIELD_NUMBER: _ClassVar[int]
    finished: _containers.RepeatedCompositeFieldContainer[Finished]
    cursor: str
    searched_to_ms: int
    missing: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, finished: _Optional[_Iterable[_Union[Finished, _Mapping]]] = ..., cursor: _Optional[str] = ..., searched_to_ms: _Optional[int] = ..., missing: _Optional[_Iterable[str]] = ...) -> None: ...

class Finished(_message.Message):
    __slots__ = ("workflow", "wall_ms", "outcome", "name", "tools", "lost_order")
    WORKFLOW_FIELD_NUMBER: _ClassVar[int]
    WALL_MS_FIELD_NUMBER: _ClassVar[int]
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    TOOLS_FIELD_NUMBER: _ClassVar[int]
    LOST_ORDER_FIELD_NUMBER: _ClassVar[int]
    workflow: str
    wall_ms: int
    outcome: Outcome
    name: str
    tools: _containers.RepeatedScalarFieldContainer[str]
    lost_order: int
    def __init__(self, workflow: _Optional[str] = ..., wall_ms: _Optional[int] = ..., outcome: _Optional[_Union[Outcome, _Mapping]] = ..., name: _Optional[str] = ..., tools: _Optional[_Iterable[str]] = ..., lost_order: _Optional[int] = ...) -> None: ...

class GetHistoryRequest(_message.Message):
    __slots__ = ("workflow",)
    WORKFLOW_FIELD_NUMBER: _ClassVar[int]
    workflow: str
    def __init__(self, workflow: _Optional[str] = ...) -> None: ...

class History(_message.Message):
    __slots__ = ("outcome", "runs", "deliveries", "parked", "resolutions", "missing", "late")
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    RUNS_FIELD_NUMBER: _ClassVar[int]
    DELIVERIES_FIELD_NUMBER: _ClassVar[int]
    PARKED_FIELD_NUMBER: _ClassVar[int]
    RESOLUTIONS_FIELD_NUMBER: _ClassVar[int]
    MISSING_FIELD_NUMBER: _ClassVar[int]
    LATE_FIELD_NUMBER: _ClassVar[int]
    outcome: Outcome
    runs: _containers.RepeatedCompositeFieldContainer[HistoryRun]
    deliveries: _containers.RepeatedCompositeFieldContainer[HistoryDelivery]
    parked: _containers.RepeatedCompositeFieldContainer[Parked]
    resolutions: _containers.RepeatedCompositeFieldContainer[Resolution]
    missing: _containers.RepeatedScalarFieldContainer[str]
    late: ListOwedResponse
    def __init__(self, outcome: _Optional[_Union[Outcome, _Mapping]] = ..., runs: _Optional[_Iterable[_Union[HistoryRun, _Mapping]]] = ..., deliveries: _Optional[_Iterable[_Union[HistoryDelivery, _Mapping]]] = ..., parked: _Optional[_Iterable[_Union[Parked, _Mapping]]] = ..., resolutions: _Optional[_Iterable[_Union[Resolution, _Mapping]]] = ..., missing: _Optional[_Iterable[str]] = ..., late: _Optional[_Union[ListOwedResponse, _Mapping]] = ...) -> None: ...

class HistoryRun(_message.Message):
    __slots__ = ("attempt", "run", "began_ms", "ended_ms", "name", "input_json", "calls", "steps", "changes", "outcome")
    ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    RUN_FIELD_NUMBER: _ClassVar[int]
    BEGAN_MS_FIELD_NUMBER: _ClassVar[int]
    ENDED_MS_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    INPUT_JSON_FIELD_NUMBER: _ClassVar[int]
    CALLS_FIELD_NUMBER: _ClassVar[int]
    STEPS_FIELD_NUMBER: _ClassVar[int]
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    attempt: int
    run: int
    began_ms: int
    ended_ms: int
    name: str
    input_json: str
    calls: _containers.RepeatedCompositeFieldContainer[HistoryCall]
    steps: _containers.RepeatedCompositeFieldContainer[HistoryStep]
    changes: _containers.RepeatedCompositeFieldContainer[HistoryCall]
    outcome: Outcome
    def __init__(self, attempt: _Optional[int] = ..., run: _Optional[int] = ..., began_ms: _Optional[int] = ..., ended_ms: _Optional[int] = ..., name: _Optional[str] = ..., input_json: _Optional[str] = ..., calls: _Optional[_Iterable[_Union[HistoryCall, _Mapping]]] = ..., steps: _Optional[_Iterable[_Union[HistoryStep, _Mapping]]] = ..., changes: _Optional[_Iterable[_Union[HistoryCall, _Mapping]]] = ..., outcome: _Optional[_Union[Outcome, _Mapping]] = ...) -> None: ...

class HistoryCall(_message.Message):
    __slots__ = ("index", "tool", "tier", "arguments_json", "kind", "value_json", "error", "began_ms", "took_ms")
    INDEX_FIELD_NUMBER: _ClassVar[int]
    TOOL_FIELD_NUMBER: _ClassVar[int]
    TIER_FIELD_NUMBER: _ClassVar[int]
    ARGUMENTS_JSON_FIELD_NUMBER: _ClassVar[int]
    KIND_FIELD_NUMBER: _ClassVar[int]
    VALUE_JSON_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    BEGAN_MS_FIELD_NUMBER: _ClassVar[int]
    TOOK_MS_FIELD_NUMBER: _ClassVar[int]
    index: int
    tool: str
    tier: str
    arguments_json: str
    kind: Answer.Kind
    value_json: str
    error: Error
    began_ms: int
    took_ms: int
    def __init__(self, index: _Optional[int] = ..., tool: _Optional[str] = ..., tier: _Optional[str] = ..., arguments_json: _Optional[str] = ..., kind: _Optional[_Union[Answer.Kind, str]] = ..., value_json: _Optional[str] = ..., error: _Optional[_Union[Error, _Mapping]] = ..., began_ms: _Optional[int] = ..., took_ms: _Optional[int] = ...) -> None: ...

class HistoryStep(_message.Message):
    __slots__ = ("name", "input_json", "result_json", "took_ms", "reused", "after_calls")
    NAME_FIELD_NUMBER: _ClassVar[int]
    INPUT_JSON_FIELD_NUMBER: _ClassVar[int]
    RESULT_JSON_FIELD_NUMBER: _ClassVar[int]
    TOOK_MS_FIELD_NUMBER: _ClassVar[int]
    REUSED_FIELD_NUMBER: _ClassVar[int]
    AFTER_CALLS_FIELD_NUMBER: _ClassVar[int]
    name: str
    input_json: str
    result_json: str
    took_ms: int
    reused: bool
    after_calls: int
    def __init__(self, name: _Optional[str] = ..., input_json: _Optional[str] = ..., result_json: _Optional[str] = ..., took_ms: _Optional[int] = ..., reused: bool = ..., after_calls: _Optional[int] = ...) -> None: ...

class HistoryDelivery(_message.Message):
    __slots__ = ("effect", "round", "ended_ms", "took_ms", "earlier_failures", "service", "tool", "arguments_json", "compensation", "result", "value_json", "reason", "last_error")
    class Result(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        RESULT_UNSPECIFIED: _ClassVar[HistoryDelivery.Result]
        DONE: _ClassVar[HistoryDelivery.Result]
        REFUSED: _ClassVar[HistoryDelivery.Result]
        IN_DOUBT: _ClassVar[HistoryDelivery.Result]
        EXTERNAL_WRITE: _ClassVar[HistoryDelivery.Result]
    RESULT_UNSPECIFIED: HistoryDelivery.Result
    DONE: HistoryDelivery.Result
    REFUSED: HistoryDelivery.Result
    IN_DOUBT: HistoryDelivery.Result
    EXTERNAL_WRITE: HistoryDelivery.Result
    EFFECT_FIELD_NUMBER: _ClassVar[int]
    ROUND_FIELD_NUMBER: _ClassVar[int]
    ENDED_MS_FIELD_NUMBER: _ClassVar[int]
    TOOK_MS_FIELD_NUMBER: _ClassVar[int]
    EARLIER_FAILURES_FIELD_NUMBER: _ClassVar[int]
    SERVICE_FIELD_NUMBER: _ClassVar[int]
    TOOL_FIELD_NUMBER: _ClassVar[int]
    ARGUMENTS_JSON_FIELD_NUMBER: _ClassVar[int]
    COMPENSATION_FIELD_NUMBER: _ClassVar[int]
    RESULT_FIELD_NUMBER: _ClassVar[int]
    VALUE_JSON_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    LAST_ERROR_FIELD_NUMBER: _ClassVar[int]
    effect: int
    round: int
    ended_ms: int
    took_ms: int
    earlier_failures: int
    service: str
    tool: str
    arguments_json: str
    compensation: bool
    result: HistoryDelivery.Result
    value_json: str
    reason: str
    last_error: str
    def __init__(self, effect: _Optional[int] = ..., round: _Optional[int] = ..., ended_ms: _Optional[int] = ..., took_ms: _Optional[int] = ..., earlier_failures: _Optional[int] = ..., service: _Optional[str] = ..., tool: _Optional[str] = ..., arguments_json: _Optional[str] = ..., compensation: bool = ..., result: _Optional[_Union[HistoryDelivery.Result, str]] = ..., value_json: _Optional[str] = ..., reason: _Optional[str] = ..., last_error: _Optional[str] = ...) -> None: ...
