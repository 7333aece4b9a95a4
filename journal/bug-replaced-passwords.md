# Replaced passwords worked again

Row F7. An independent tester (a model) found it.

**Symptom.** Deleting the super user restored its bootstrap password. The tester's leads also held: changing one SCRAM credential left the
old password valid for the other and for PLAIN, and data files were readable by all users.

**Cause.** The bootstrap password applies whenever no credential is stored. Credentials were independent. Only the systemd unit set a umask.

**Fix.** A broker refuses to delete the last credential of its bootstrap user. Replacing a credential removes the user's other one; a broker
gets only salted passwords, so it cannot tell whether two are equal. A node closes its data directory and new files to other users.

**Other leads.** Fixed: Metadata version 0 for denied topics listed all allowed ones, a denied DescribeUserScramCredentials for all users
closed the connection, and Netty's warning about unsent TLS output had no rate limit. Every authenticated user knows the cluster
ID, and so could compute the decoy salts and test which users exist. They now derive from the ID of the offsets topic, and change once at the
upgrade or that topic's creation.

**Open.** The leak remains before that topic exists, and for users that may describe it. A key from a stored credential would change with its
password, which shows anyone which salts are decoys. A dedicated secret needs a metadata record that 0.3.0 cannot read.

**Tests.** `SaslTest`, `DenialResponseTest`, `ServerMainTest.deniesOtherUsersAccessToExistingAndNewFiles`.

**Cost.** A user of both mechanisms needs both set again. After a deletion through a broker without the bootstrap keys, a
broker that has them refuses the password until its next start.
