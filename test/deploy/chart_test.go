//go:build deploy

package deploy

import (
	"errors"
	"io"
	"maps"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

const (
	chartPath = "deploy/helm/lamina"
	zoneLabel = "topology.kubernetes.io/zone"
)

type container struct {
	Args []string
	Env  []struct{ Name, Value string }
}

// manifest holds the tested fields of any of the chart's objects.
type manifest struct {
	Kind     string
	Metadata struct{ Name string }
	Spec     struct {
		Replicas       int
		MaxUnavailable string                `yaml:"maxUnavailable"`
		UpdateStrategy struct{ Type string } `yaml:"updateStrategy"`
		Selector       struct {
			MatchLabels map[string]string `yaml:"matchLabels"`
		}
		Template struct {
			Metadata struct{ Labels map[string]string }
			Spec     struct {
				NodeSelector map[string]string `yaml:"nodeSelector"`
				Containers   []container
			}
		}
	}
}

const regionsValue = "regionsByZone.a=region-a,regionsByZone.b=region-b,regionsByZone.c=region-c"

func renderChart(t *testing.T, extraValues ...string) (manifests []manifest) {
	values := []string{"--set", "image.repository=example/lamina", "--set", "zones={a,b,c}", "--set", "api.backupURL=s3://backups/lamina", "--set", "store.nodeSelector.disk=ssd"}
	values = append(values, extraValues...)
	runCommand(t, "helm", append([]string{"lint", "--strict", chartPath}, values...)...)
	decoder := yaml.NewDecoder(strings.NewReader(runCommand(t, "helm", append([]string{"template", "ledger", chartPath}, values...)...)))
	for {
		var next manifest
		err := decoder.Decode(&next)
		if errors.Is(err, io.EOF) {
			return manifests
		}
		laminatest.RequireNoError(t, err)
		manifests = append(manifests, next)
	}
}

func (c container) getVariable(name string) string {
	for _, variable := range c.Env {
		if variable.Name == name {
			return variable.Value
		}
	}
	return ""
}

func TestChartSpreadsNodesOverZonesUnderOneBudget(t *testing.T) {
	requireZonalWorkloads(t, renderChart(t), nil)
	requireZonalWorkloads(t, renderChart(t, "--set", regionsValue),
		map[string]string{"a": "region-a", "b": "region-b", "c": "region-c"})
}

func requireZonalWorkloads(t *testing.T, manifests []manifest, regionsByZone map[string]string) {
	podCounts := map[string]int{}
	for _, workload := range manifests {
		pod := workload.Spec.Template
		if len(pod.Spec.Containers) == 0 {
			continue
		}
		node := pod.Spec.Containers[0]
		zone := node.getVariable("LAMINA_ZONE")
		laminatest.RequireEqual(t, "zone of the machines of "+workload.Metadata.Name, pod.Spec.NodeSelector[zoneLabel], zone)
		laminatest.RequireEqual(t, "region in zone "+zone, node.getVariable("LAMINA_REGION"), regionsByZone[zone])
		podCounts[node.Args[0]+" "+zone] += workload.Spec.Replicas

		var budgets []string
		for _, budget := range manifests {
			selected := maps.Clone(pod.Metadata.Labels)
			maps.Copy(selected, budget.Spec.Selector.MatchLabels)
			if budget.Kind == "PodDisruptionBudget" && maps.Equal(selected, pod.Metadata.Labels) {
				budgets = append(budgets, budget.Metadata.Name+" "+budget.Spec.MaxUnavailable)
			}
		}
		expected := []string{"ledger-api 10%"}
		if workload.Kind == "StatefulSet" {
			expected = []string{"ledger-store 1"}
			laminatest.RequireEqual(t, "update strategy", workload.Spec.UpdateStrategy.Type, "OnDelete")
		}
		laminatest.RequireEqual(t, "budgets of "+workload.Metadata.Name, budgets, expected)
	}
	laminatest.RequireEqual(t, "pod counts", podCounts, map[string]int{"store a": 2, "store b": 2, "store c": 2, "api a": 1, "api b": 1, "api c": 1})
}

// A variable that names no flag would be ignored without a message.
func TestChartSetsOnlyExistingFlags(t *testing.T) {
	variableCount := 0
	for _, workload := range renderChart(t, "--set", regionsValue) {
		for _, node := range workload.Spec.Template.Spec.Containers {
			usage := runCommand(t, laminatest.BuildLamina(t), append(node.Args, "--help")...)
			for _, variable := range node.Env {
				name, isFlag := strings.CutPrefix(variable.Name, "LAMINA_")
				if flag := " --" + strings.ToLower(strings.ReplaceAll(name, "_", "-")) + " "; isFlag && !strings.Contains(usage, flag) {
					t.Errorf("%s sets %s, but `lamina %s` has no flag%s", workload.Metadata.Name, variable.Name, node.Args[0], flag)
				}
				variableCount++
			}
		}
	}
	if variableCount == 0 {
		t.Error("the chart sets no variable")
	}
}

func TestChartRefusesTwoZones(t *testing.T) {
	output, err := laminatest.NewCommand(t, "helm", "template", "../../"+chartPath, "--set", "image.repository=example/lamina", "--set", "zones={a,b}").CombinedOutput()
	if err == nil || !strings.Contains(string(output), "zones") {
		t.Errorf("helm returned %v, expected an error about the zones:\n%s", err, output)
	}
}
