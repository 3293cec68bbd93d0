package gateway

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"log"
	"net"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func writeCertificate(t *testing.T, certificatePath, keyPath string, start, expiry time.Time) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{NotBefore: start, NotAfter: expiry}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	require.NoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600))
	require.NoError(t, os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
}

func TestNewTLSConfig_servesNewestUsableCertificate(t *testing.T) {
	certificatePath, keyPath := filepath.Join(t.TempDir(), "certificate.pem"), filepath.Join(t.TempDir(), "key.pem")
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer logFile.Close()
	defer log.SetOutput(log.Writer())
	log.SetOutput(logFile) // The default handler of slog writes there.
	synctest.Test(t, func(t *testing.T) {
		expired, renewed := time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
		writeCertificate(t, certificatePath, keyPath, expired, expired)
		config, err := newTLSConfig(t.Context(), certificatePath, keyPath)
		require.NoError(t, err)
		readServedExpiry := func() time.Time {
			clientSide, serverSide := net.Pipe()
			defer synctest.Wait()
			defer clientSide.Close()
			go func() { _ = tls.Server(serverSide, config).Handshake() }() // The client sees a failure too.
			client := tls.Client(clientSide, &tls.Config{InsecureSkipVerify: true})
			require.NoError(t, client.Handshake())
			return client.ConnectionState().PeerCertificates[0].NotAfter
		}
		require.WithinDuration(t, expired, readServedExpiry(), 0)
		logged, err := os.ReadFile(logFile.Name())
		require.NoError(t, err)
		require.Regexp(t, "ERROR clients will refuse this node .* expired at", string(logged))
		for _, changeFiles := range []func(){
			func() { writeCertificate(t, certificatePath, keyPath, expired, renewed) },
			func() { writeCertificate(t, certificatePath, keyPath+".other", expired, renewed.Add(time.Hour)) },
			func() { writeCertificate(t, certificatePath, keyPath, expired, expired) },
			func() {
				writeCertificate(t, certificatePath, keyPath, renewed.Add(-time.Minute), renewed.Add(time.Hour))
			},
		} {
			changeFiles()
			time.Sleep(2 * certificateReloadInterval) // In virtual time.
			require.WithinDuration(t, renewed, readServedExpiry(), 0)
		}
		time.Sleep(time.Until(renewed))
		require.WithinDuration(t, renewed.Add(time.Hour), readServedExpiry(), 0, "the last file has become valid")
	})
}

func TestHonorP256Preference_omitsOnlyX25519AndOnlyIfP256IsFirst(t *testing.T) {
	config := &tls.Config{SessionTicketsDisabled: true}
	honorP256Preference(config)
	selectConfig := func(offered ...tls.CurveID) *tls.Config {
		selected, err := config.GetConfigForClient(&tls.ClientHelloInfo{SupportedCurves: offered})
		require.NoError(t, err)
		return selected
	}
	require.Same(t, config, selectConfig())
	require.Same(t, config, selectConfig(tls.X25519, tls.CurveP256))
	require.Same(t, config, selectConfig(tls.X25519MLKEM768, tls.CurveP256))
	selected := selectConfig(tls.CurveP256, tls.CurveP384, tls.X25519)
	require.True(t, selected.SessionTicketsDisabled)
	require.Subset(t, selected.CurvePreferences, []tls.CurveID{tls.CurveP256, tls.X25519MLKEM768})
	require.NotContains(t, selected.CurvePreferences, tls.X25519)
}
