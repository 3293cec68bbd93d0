package smarthttp

import (
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/support/status"
)

// checkPushOptions fails if an option is malformed, or if the token may not use it.
func (e *exchange) checkPushOptions(commands *protocol.PushRequest) error {
	if commands.OptionError != nil || len(commands.AdmittedObjects) == 0 {
		return commands.OptionError
	}
	token, _ := auth.ParseAuthorization(e.request.Authorization)
	claims, err := e.Authority.VerifyAgain(token)
	if err != nil {
		return err
	}
	if err := claims.CheckPermission(auth.Manage); err != nil {
		// Invalid becomes a report, which Git displays.
		return status.Errorf(status.Invalid, "push option %s: %v", protocol.AdmitObjectsOption, err)
	}
	return nil
}
