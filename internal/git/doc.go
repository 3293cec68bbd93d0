// Package git groups Git's formats and algorithms: objects, packs, the wire protocol, the
// validation of pushes (ingest) and the planning of fetches (uploadpack). Of internal, its packages
// import only each other, model and support, so they know nothing of Raft or databases.
package git
