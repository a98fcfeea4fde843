//go:build kafka

package faults

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

const kafkaUser, kafkaPassword string = "feed", "kafka-password"

// process is a program that a test kills and starts again.
type process struct {
	t                      *testing.T
	logPath                string
	arguments, environment []string
	command                *exec.Cmd
	exited                 chan struct{}
}

func (c *cluster) newProcess(name string, arguments ...string) *process {
	return &process{t: c.t, logPath: filepath.Join(c.directory, name+".log"), arguments: arguments}
}

func (p *process) start() {
	logFile, err := os.OpenFile(p.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	laminatest.RequireNoError(p.t, err)
	defer logFile.Close()
	command, exited := laminatest.NewCommand(p.t, p.arguments[0], p.arguments[1:]...), make(chan struct{})
	command.Stdout, command.Stderr, command.Env = logFile, logFile, append(os.Environ(), p.environment...)
	laminatest.RequireNoError(p.t, command.Start())
	p.command, p.exited = command, exited
	go func() {
		defer close(exited)
		_ = command.Wait() // The result is in ProcessState.
	}()
	p.t.Cleanup(func() { <-exited })
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func (p *process) requireRunning() {
	if p.hasExited() {
		p.t.Fatalf("%s has ended with %v:\n%s", p.logPath, p.command.ProcessState, laminatest.ReadFile(p.t, p.logPath))
	}
}

func (p *process) kill() {
	p.requireRunning()
	laminatest.RequireNoError(p.t, p.command.Process.Kill())
	<-p.exited
}

// kafkaBroker is one Apache Kafka process on loopback, which requires TLS and SCRAM from its clients.
type kafkaBroker struct {
	*process
	address, certificatePath string
	clientOptions            []kgo.Opt
}

func runProgram(t *testing.T, arguments ...string) {
	if output, err := laminatest.NewCommand(t, arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", arguments[0], err, output)
	}
}

func (c *cluster) startKafkaBroker(topic string) *kafkaBroker {
	getPath := func(name string) string { return filepath.Join(c.directory, "kafka-"+name) }
	runProgram(c.t, "mvn", "--batch-mode", "--quiet", "--file", "kafka-broker/pom.xml", "dependency:build-classpath",
		"-Dmdep.outputFile="+getPath("classpath"))
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	laminatest.RequireNoError(c.t, err)
	broker := &kafkaBroker{address: c.allocateAddress(), certificatePath: getPath("certificate")}
	roots := laminatest.WriteCertificate(c.t, key, broker.certificatePath, getPath("key"))
	keyStore := laminatest.ReadFile(c.t, getPath("key")) + laminatest.ReadFile(c.t, broker.certificatePath)
	laminatest.RequireNoError(c.t, os.WriteFile(getPath("keystore"), []byte(keyStore), 0o600))
	laminatest.RequireNoError(c.t, os.WriteFile(getPath("properties"), fmt.Appendf(nil, `
process.roles=broker,controller
node.id=1
listeners=SASL_SSL://%s,PLAINTEXT://%s,CONTROLLER://%s
listener.security.protocol.map=SASL_SSL:SASL_SSL,PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT
controller.listener.names=CONTROLLER
controller.quorum.voters=1@%[3]s
broker.heartbeat.interval.ms=500
broker.session.timeout.ms=3000
log.dirs=%s
ssl.keystore.type=PEM
ssl.keystore.location=%s
sasl.enabled.mechanisms=SCRAM-SHA-512
listener.name.sasl_ssl.scram-sha-512.sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required;
transaction.state.log.num.partitions=1
transaction.state.log.replication.factor=1
transaction.state.log.min.isr=1
`, broker.address, c.allocateAddress(), c.allocateAddress(), getPath("data"), getPath("keystore")), 0o600))

	java := []string{"java", "-Xmx1g", "-XX:ActiveProcessorCount=2", "-cp", laminatest.ReadFile(c.t, getPath("classpath"))}
	runProgram(c.t, slices.Concat(java, []string{
		"kafka.tools.StorageTool", "format", "--cluster-id", "bGFtaW5hLWZhdWx0LXRlcw", "--config", getPath("properties"),
		"--add-scram", fmt.Sprintf("SCRAM-SHA-512=[name=%s,password=%s]", kafkaUser, kafkaPassword),
	})...)
	broker.process = c.newProcess("kafka", append(java, "kafka.Kafka", getPath("properties"))...)
	broker.start()
	broker.clientOptions = []kgo.Opt{
		kgo.SeedBrokers(broker.address), kgo.DialTLSConfig(&tls.Config{RootCAs: roots}), kgo.DisableClientMetrics(),
		kgo.SASL(scram.Auth{User: kafkaUser, Pass: kafkaPassword}.AsSha512Mechanism()),
	}
	admin := kadm.NewClient(broker.newClient())
	laminatest.WaitUntil(c.t, "the topic", func() error {
		broker.requireRunning()
		if topics, err := admin.ListTopics(c.t.Context()); err != nil || topics.Has(topic) {
			return err
		}
		_, err := admin.CreateTopic(c.t.Context(), 2, 1, nil, topic)
		return err
	})
	return broker
}

func (b *kafkaBroker) newClient(options ...kgo.Opt) *kgo.Client {
	client, err := kgo.NewClient(append(options, b.clientOptions...)...)
	laminatest.RequireNoError(b.t, err)
	b.t.Cleanup(client.Close)
	return client
}
