# The Python client lost cancellations, raised raw TLS errors and hung on a paused node

Independent model-run tests of the clients found these.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A cancelled feed kept running | anyio's `connect_tcp` swallows a cancellation that arrives with the connection | `CancellationGuard` compares the task's count of cancellations before the request is written, and after a failed attempt. A check after `send`, as the report proposed, would wait for a paused node | `test_cancellation_ends_a_feed_at_any_moment` |
| `ssl.SSLError` for an applied write | httpcore's asynchronous backend does not convert it | It is an unanswered attempt, also in feeds and downloads | `test_damaged_tls_record_is_an_unanswered_attempt` |
| `prewarm_clones` and `collect_garbage` waited 900 s for a paused node | They cannot use the idle timeout | They probe `/healthz` while they wait, as the Go client does. The synchronous client needs a thread for that | `test_slow_operation_leaves_a_paused_node` |
| A node that was down hid another's error | Only the last error was kept | The message also has the last response | `test_connection_error_keeps_an_earlier_response` |
| The example grader could not restart after a day without submissions | The feed yielded no progress events, so its stored cursor expired | `iterate_with_progress` | `test_feed_yields_progress_only_on_request` |
