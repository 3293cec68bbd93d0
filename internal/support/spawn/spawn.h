#include <stdbool.h>
#include <stdint.h>

// spawn_child starts path with descriptors[i] as its descriptor i. The kernel stores the id of the child
// in *pid before the child runs. It returns 0 or an errno, once the child has executed path or has exited.
int spawn_child(const char *path, char **arguments, char **environment, int *descriptors, int descriptor_count, bool stops_before_exec, int32_t *pid);
