package protocol

import (
	"bytes"

	"gitfleet/internal/support/status"
)

// AdmitObjectsOption is the push option whose value lists, separated by commas, the ids of
// objects to store although they fail a check. It may be repeated.
const AdmitObjectsOption = "admit-objects"

// MaxAdmittedObjects limits the ids in the options of one push.
const MaxAdmittedObjects = 10_000

// parseOption records a fault in OptionError and continues, because Git displays a report
// but not the body of a failed request.
func (r *PushRequest) parseOption(option []byte) error {
	name, value, _ := bytes.Cut(option, []byte("="))
	if string(name) != AdmitObjectsOption || r.OptionError != nil {
		return nil
	}
	for text := range bytes.SplitSeq(value, []byte(",")) {
		id, err := r.Format.ParseID(text)
		if err != nil {
			r.OptionError = status.Errorf(status.Invalid, "push option %s: %v", AdmitObjectsOption, err)
			break
		}
		if len(r.AdmittedObjects) == MaxAdmittedObjects {
			r.OptionError = status.Errorf(status.LimitExceeded, "push option %s names more than %d objects", AdmitObjectsOption, MaxAdmittedObjects)
			break
		}
		r.AdmittedObjects = append(r.AdmittedObjects, id)
	}
	return nil
}
