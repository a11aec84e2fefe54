//go:build thirdparty

package test

import (
	"bytes"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kfake"

	"quarry.example/quarry/tlsfolder"
)

// toKafka is a stand-in for brokers, with mutual TLS, that kcat reads. The two have no version of SASL in common.
func toKafka(t *testing.T) destination {
	const partitions = 3
	dir := t.TempDir()
	own := filepath.Join(dir, "broker")
	succeeds(t, "certs", "replica", own, "--ca", filepath.Join(dir, "ca"), "--hosts=127.0.0.1")
	config, err := tlsfolder.Load(own)
	require.NoError(t, err)
	brokers, err := kfake.NewCluster(kfake.NumBrokers(2), kfake.SeedTopics(partitions, "changes"), kfake.TLS(config))
	require.NoError(t, err)
	t.Cleanup(brokers.Close)
	addresses := strings.Join(brokers.ListenAddrs(), ",")
	ca, certificate, key := filepath.Join(own, tlsfolder.AuthorityFile), filepath.Join(own, tlsfolder.CertificateFile), filepath.Join(own, tlsfolder.KeyFile)
	return destination{
		flags:  []string{"--to=kafka+tls://" + addresses + "/changes", "--to-ca", ca, "--to-cert", certificate, "--to-key", key},
		fenced: true,
		read: func() [][]arrival {
			kcat := command(t, "", "kcat", "-Ceq", "-b", addresses, "-t", "changes", "-f", `%p %K %S %h\n%k%s`, "-X", "fetch.wait.max.ms=10",
				"-m", fmt.Sprint(patience.Seconds()), "-X", fmt.Sprint("api.version.request.timeout.ms=", patience.Milliseconds()),
				"-X", "security.protocol=ssl", "-X", "ssl.ca.location="+ca, "-X", "ssl.certificate.location="+certificate, "-X", "ssl.key.location="+key)
			kcat.Stderr = t.Output()
			printed, err := kcat.Output()
			require.NoError(t, err)
			return parseRecords(t, bytes.NewBuffer(printed), make([][]arrival, partitions))
		},
	}
}

var sourceHeader = regexp.MustCompile(`,quarry-subscription-id=[0-9a-f-]+`)

func parseRecords(t *testing.T, printed *bytes.Buffer, partitions [][]arrival) [][]arrival {
	for printed.Len() > 0 {
		var a arrival
		var partition, keyBytes, valueBytes int
		var header string
		line, err := printed.ReadString('\n')
		require.NoError(t, err)
		line, named := strings.CutSuffix(sourceHeader.ReplaceAllString(line, ""), ",quarry-subscription=out,quarry-partitions=3\n")
		require.True(t, named, line)
		_, err = fmt.Sscan(strings.Replace(line, "=", " ", 1), &partition, &keyBytes, &valueBytes, &header, &a.Timestamp)
		require.NoError(t, err, line)
		if a.Key, a.Value, a.Deleted = printed.Next(keyBytes), printed.Next(max(valueBytes, 0)), valueBytes < 0; header == "quarry-resolved" {
			a = arrival{resolved: a.Timestamp}
		}
		partitions[partition] = append(partitions[partition], a)
	}
	return partitions
}

func TestThirdPartyReadsASinkToKafkaUnderFaults(t *testing.T) {
	t.Parallel()
	testSinkUnderFaults(t, toKafka(t))
}

func TestThirdPartyReadsSinksThatShareKafkaUnderFaults(t *testing.T) {
	t.Parallel()
	testGroupUnderFaults(t, toKafka(t))
}
