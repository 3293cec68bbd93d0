package actorapi

// IntegrityLogMessage is the message with which a node logs a call that failed with status.Inconsistent.
const IntegrityLogMessage = "an integrity check discarded a write"
