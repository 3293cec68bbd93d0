# A flaky test of busy repositories

Found by an independent model-run test of CI.
17 of 600 runs of `TestController_busyRepositoriesCauseNoRefusalInTheirNamespace` served at most 3,500 requests; the median was 4,005. Virtual time does not fix the order of simultaneous goroutines, the simulation's only random input. Shorter or staggered retries changed nothing (13 and 15 of 600).

The test now runs 15 simulations. Each must meet the unchanged refusal and latency bounds, and their median must exceed 3,700.
