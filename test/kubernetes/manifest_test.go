// Package kubernetes validates deploy/kubernetes.yaml without an API server. It is a module of its
// own, because its dependencies are large.
package kubernetes

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	policy "k8s.io/api/policy/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
)

// decodeDocument decodes as the API server does with strict field validation: into the types from
// which the schema is generated, refusing unknown and repeated fields and values of a wrong type.
func decodeDocument(t *testing.T, document string) (runtime.Object, error) {
	scheme := runtime.NewScheme()
	builder := runtime.NewSchemeBuilder(apps.AddToScheme, core.AddToScheme, policy.AddToScheme)
	require.NoError(t, builder.AddToScheme(scheme))
	return runtime.Decode(serializer.NewCodecFactory(scheme, serializer.EnableStrict).UniversalDeserializer(), []byte(document))
}

func TestManifest_matchesSchemaAndProgram(t *testing.T) {
	content, err := os.ReadFile("../../deploy/kubernetes.yaml")
	require.NoError(t, err)
	documents := strings.Split(string(content), "\n---\n")
	var objects []runtime.Object
	for _, document := range documents {
		object, err := decodeDocument(t, document)
		require.NoError(t, err)
		objects = append(objects, object)
	}
	for valid, invalid := range map[string]string{"readOnlyRootFilesystem": "readOnlyRootFileSystem", "replicas: 4": "replicas: four", "apps/v1": "apps/v2", "200Gi": "200GB"} {
		_, err := decodeDocument(t, strings.Replace(documents[2], valid, invalid, 1))
		require.Error(t, err, invalid)
	}

	clients, peers, nodes := objects[0].(*core.Service), objects[1].(*core.Service), objects[2].(*apps.StatefulSet).Spec
	require.Equal(t, peers.Name, nodes.ServiceName)
	budget := objects[3].(*policy.PodDisruptionBudget)
	for _, selector := range []map[string]string{clients.Spec.Selector, peers.Spec.Selector, nodes.Selector.MatchLabels, budget.Spec.Selector.MatchLabels} {
		require.Equal(t, nodes.Template.Labels, selector)
	}
	container := nodes.Template.Spec.Containers[0]
	var portNames []string
	for _, port := range container.Ports {
		portNames = append(portNames, port.Name)
	}
	for _, port := range append(clients.Spec.Ports, peers.Spec.Ports...) {
		require.Contains(t, portNames, port.TargetPort.String())
	}
	for _, probe := range []*core.Probe{container.StartupProbe, container.LivenessProbe, container.ReadinessProbe} {
		require.Contains(t, portNames, probe.HTTPGet.Port.String())
	}

	require.Equal(t, core.LabelTopologyZone, nodes.Template.Spec.TopologySpreadConstraints[0].TopologyKey)
	sources := map[string]*core.EnvVarSource{}
	for _, variable := range container.Env {
		sources[variable.Name] = variable.ValueFrom
	}
	require.Contains(t, container.Args, "--zone=$(POD_ZONE)")
	require.Equal(t, "metadata.labels['"+core.LabelTopologyZone+"']", sources["POD_ZONE"].FieldRef.FieldPath)
	require.Equal(t, "requests.cpu", sources["GITFLEET_CPUS"].ResourceFieldRef.Resource)

	// The program parses every flag before it prints its help.
	command := exec.Command("go", append(append([]string{"run", "./cmd/gitfleet"}, container.Args...), "--help")...)
	command.Dir = "../.."
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
