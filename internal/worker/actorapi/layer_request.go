package actorapi

import "gitfleet/internal/model"

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple LayerRequest

// LayerRequest asks for the encoded layer.Delta that leads to LayerID, either from Base, which
// the caller has, or from the empty layer.
type LayerRequest struct{ LayerID, Base model.LayerID }
