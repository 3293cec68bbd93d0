package worker

import (
	"net/http"
	"net/http/httputil"
	"strconv"
)

// ServeProfile forwards a /debug/pprof/ request to the worker whose index, in order of
// start, is the query parameter "worker".
func (p *Pool) ServeProfile(w http.ResponseWriter, r *http.Request) {
	processes := p.supervisor.listProcesses()
	index, err := strconv.Atoi(r.URL.Query().Get("worker"))
	if err != nil || index < 0 || index >= len(processes) {
		http.Error(w, "parameter worker must be an index below "+strconv.Itoa(len(processes)), http.StatusBadRequest)
		return
	}
	proxy := httputil.ReverseProxy{
		Rewrite:   func(request *httputil.ProxyRequest) { request.SetURL(workerURL) },
		Transport: processes[index].httpClient,
	}
	proxy.ServeHTTP(w, r)
}
