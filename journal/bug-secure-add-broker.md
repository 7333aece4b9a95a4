# `add-broker` left a secure local cluster unable to start

**Found by** an independent tester (a model); row F27.

**Symptom.** The command failed for lack of a certificate, but had stored the broker, and every later start failed.

**Cause.** The manifest was written before anything checked the certificate.

**Fix.** It checks first, as `add-controllers` does.

**Test.** `ManifestFileTest.brokerWithoutACertificateIsNotAdded`.

**Cost.** None. A secure local cluster still cannot gain a broker, because its authority's key is not stored.
