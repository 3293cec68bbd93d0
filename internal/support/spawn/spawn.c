#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <unistd.h>

#include "spawn.h"

enum { stack_bytes = 32 << 10 };

struct request {
	const char *path;
	char **arguments, **environment;
	int *descriptors, descriptor_count;
	bool stops_before_exec;
	sigset_t signal_mask;
	int error;
};

// reset_signal_handlers keeps the Go runtime's handlers from running in the child.
static void reset_signal_handlers(void) {
	struct sigaction current, default_action = {.sa_handler = SIG_DFL};
	for (int number = 1; number < NSIG; number++) {
		if (sigaction(number, NULL, &current) == 0 && current.sa_handler != SIG_IGN && current.sa_handler != SIG_DFL) {
			sigaction(number, &default_action, NULL);
		}
	}
}

// move_descriptors first copies every source above the targets, so that no target overwrites a source.
static bool move_descriptors(int *descriptors, int count) {
	for (int index = 0; index < count; index++) {
		if ((descriptors[index] = fcntl(descriptors[index], F_DUPFD_CLOEXEC, count)) < 0) {
			return false;
		}
	}
	for (int index = 0; index < count; index++) {
		if (dup2(descriptors[index], index) < 0) {
			return false;
		}
	}
	return true;
}

// run_child shares the memory of the parent, so it calls only async-signal-safe functions.
static int run_child(void *argument) {
	struct request *request = argument;
	if (request->stops_before_exec) {
		kill(getpid(), SIGSTOP);
	}
	reset_signal_handlers();
	if (move_descriptors(request->descriptors, request->descriptor_count)) {
		sigprocmask(SIG_SETMASK, &request->signal_mask, NULL);
		execve(request->path, request->arguments, request->environment);
	}
	request->error = errno;
	_exit(127);
}

int spawn_child(const char *path, char **arguments, char **environment, int *descriptors, int descriptor_count, bool stops_before_exec, int32_t *pid) {
	struct request request = {
		.path = path, .arguments = arguments, .environment = environment,
		.descriptors = descriptors, .descriptor_count = descriptor_count, .stops_before_exec = stops_before_exec,
	};
	_Alignas(16) char stack[stack_bytes];
	sigset_t all_signals;
	sigfillset(&all_signals);
	pthread_sigmask(SIG_SETMASK, &all_signals, &request.signal_mask);
	if (clone(run_child, stack + stack_bytes, CLONE_VM | CLONE_VFORK | CLONE_PARENT_SETTID | SIGCHLD, &request, pid) < 0) {
		request.error = errno;
	}
	pthread_sigmask(SIG_SETMASK, &request.signal_mask, NULL);
	return request.error;
}
