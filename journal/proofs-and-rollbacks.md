# Proofs and rollbacks
