package transport

import "context"

// Interceptor runs in place of a handler. It may return nil only after runHandler has returned nil.
type Interceptor func(ctx context.Context, methodID uint8, request any, runHandler func(context.Context) error) error

// InterceptHandlers wraps the handlers that are registered, so that a test can fail their calls.
func (m *Mux) InterceptHandlers(intercept Interceptor) {
	for methodID := range m.handlers {
		original := m.handlers[methodID].Load()
		if original == nil {
			continue
		}
		wrapped := *original
		wrapped.isInline = false
		wrapped.run = func(ctx context.Context, request message) (message, error) {
			var response message
			err := intercept(ctx, uint8(methodID), request, func(ctx context.Context) (err error) {
				response, err = original.run(ctx, request)
				return err
			})
			return response, err
		}
		m.handlers[methodID].Store(&wrapped)
	}
}
