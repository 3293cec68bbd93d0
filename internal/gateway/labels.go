package gateway

import (
	"net/http"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

func (s *Server) putLabel(c *call) error {
	var input api.LabelRequest
	if err := c.decodeBody(&input, MaxJSONBodyBytes); err != nil {
		return err
	}
	if input.Value == nil {
		return status.Errorf(status.Invalid, `field "value" is required: set it to a string, or use DELETE to remove the label`)
	}
	record, err := s.changeLabel(c, model.LabelChange{Value: *input.Value})
	if err != nil {
		return err
	}
	return c.sendJSON(http.StatusOK, s.describeRepository(c, record))
}

func (s *Server) deleteLabel(c *call) error {
	_, err := s.changeLabel(c, model.LabelChange{IsDeletion: true})
	return c.sendEmpty(http.StatusNoContent, err)
}

// changeLabel takes the key of change from the path. The catalog applies it to the current labels, so no concurrent change is lost.
func (s *Server) changeLabel(c *call, change model.LabelChange) (*model.Repository, error) {
	change.Key = c.request.PathValue("key")
	if err := api.ValidateLabel(change.Key, change.Value); err != nil {
		return nil, markInvalid(err)
	}
	c.query.Set("key", change.Key) // The idempotency fingerprint covers the query, and not the path.
	return s.backend.Update(c.trackReplay(), c.addAuditRecord(c.Target), model.RepoSettings{Label: &change}, c.getIdempotency())
}
