package actor

import (
	"context"
	"errors"

	"gitfleet/internal/actorapi"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/model"
)

type derivedCache struct{}

func newDerivedCache() *derivedCache { return nil }

func (h *Host) Fetch(context.Context, *actorapi.FetchRequest) (*actorapi.FetchResponse, error) {
	return nil, errors.ErrUnsupported
}

func (h *Host) BuildDerived(context.Context, *actorapi.DeriveRequest) (*actorapi.DeriveResponse, error) {
	return nil, errors.ErrUnsupported
}

func (h *Host) loadVisibility(context.Context, object.Format, []model.Snapshot, object.ID) (func(odb.Location) bool, error) {
	return nil, errors.ErrUnsupported
}
