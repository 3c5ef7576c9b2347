//! Authentication of received batches. The signatures of their transactions are checked before execution.
//!
//! A signature costs half as much in a group of 33 as alone, so it takes the batches of many lanes at once.

use vatrena_types::{Batch, BatchHeader, Committee, SignatureCheck, Statement, verify_signatures};

use super::VerificationJob;

/// Returns, for each job, its batch if the body matches the header, the lane's owner signed it and every
/// transaction is for this network. A batch of an inactive protocol version is malformed, as it is
/// for a release that cannot decode it.
pub fn authenticate_batches(committee: &Committee, jobs: &[VerificationJob]) -> Vec<Option<Batch>> {
    let decode_batch = |job: &VerificationJob| {
        let batch = Batch::decode(job.bytes.clone())
            .and_then(|batch| batch.check_protocol(committee).map(|()| batch))
            .and_then(|batch| {
                batch
                    .check_network(committee.get_chain_id())
                    .map(|()| batch)
            })
            .inspect_err(
                |error| tracing::warn!(batch = ?job.id, %error, "received a malformed batch"),
            )
            .ok()?;
        let message = committee.encode_statement(batch.get_header());
        Some((batch, message))
    };
    let decoded: Vec<_> = jobs.iter().map(decode_batch).collect();
    let verdicts = verify_groups(decoded.iter().map(|decoded| {
        let (batch, message) = decoded.as_ref()?;
        Some([SignatureCheck {
            key: (committee.select_epoch(batch.get_header().get_scope()))
                .get_key(batch.get_id().lane)?,
            domain: BatchHeader::DOMAIN,
            message,
            signature: &batch.get_signed_header().signature,
        }])
    }));
    let select_authentic = |(decoded, is_valid): (Option<(Batch, _)>, bool)| {
        let (batch, _) = decoded?;
        if !is_valid {
            tracing::warn!(batch = ?batch.get_id(), "received a batch that its lane's owner has not signed");
        }
        is_valid.then_some(batch)
    };
    decoded
        .into_iter()
        .zip(verdicts)
        .map(select_authentic)
        .collect()
}

/// Returns, for each group, whether it is present and all of its signatures are valid.
fn verify_groups<'a>(
    groups: impl Iterator<Item = Option<impl IntoIterator<Item = SignatureCheck<'a>>>>,
) -> Vec<bool> {
    let mut checks = Vec::new();
    let append_group = |group: Option<_>| {
        let first_check = checks.len();
        checks.extend(group?);
        Some(first_check..checks.len())
    };
    let ranges: Vec<_> = groups.map(append_group).collect();
    let are_all_valid = verify_signatures(&checks);
    // One more batch verification per group decides. Isolating each invalid signature would let a
    // sender multiply the cost of its bytes; see `journal/protocol-review.md`.
    let is_valid = |range| are_all_valid || verify_signatures(&checks[range]);
    ranges
        .into_iter()
        .map(|range| range.is_some_and(is_valid))
        .collect()
}

#[cfg(test)]
mod tests {
    use vatrena_types::{
        Digest, Height, PeerIndex, ProtocolVersion, Transaction, VersionedAction,
        testing::{TestNetwork, derive_key},
    };

    use super::*;
    use crate::bulk_plane::BatchToken;

    fn create_job(
        network: &TestNetwork,
        transactions: Vec<Transaction>,
        alter_bytes: impl FnOnce(&mut Vec<u8>),
    ) -> VerificationJob {
        let batch = Batch::seal_transactions(&network.signers[1], 1, Digest::ZERO, transactions);
        let mut bytes = batch.get_bytes().to_vec();
        alter_bytes(&mut bytes);
        VerificationJob {
            id: batch.get_id(),
            bytes: bytes.into(),
            token: BatchToken(0),
            sender: PeerIndex(1),
            is_catch_up: false,
        }
    }

    #[test]
    fn batch_of_a_later_protocol_version_is_authentic_only_after_the_activation() {
        let mut network = TestNetwork::new(4);
        let payment = network.sign_payment("alice", 9, "bob", 1);
        let later_payment = Transaction::sign_with_skipped_sequences(
            *payment.get_body(),
            None,
            3,
            [0; 16],
            &[],
            &derive_key("alice"),
        );
        let pool = [
            create_job(&network, vec![payment.clone()], |_| ()),
            create_job(&network, vec![payment, later_payment.unwrap()], |_| ()),
        ];
        let authenticate_pool = |network: &TestNetwork| {
            Vec::from_iter(
                authenticate_batches(&network.committee, &pool)
                    .iter()
                    .map(Option::is_some),
            )
        };
        assert_eq!(authenticate_pool(&network), [true, false]);
        let activation = VersionedAction::SetProtocolVersion {
            version: ProtocolVersion::PAYMENT_IDS,
            min_ready_count: 4,
        };
        network.apply_change(vec![activation.into()], Height(1), 0);
        assert_eq!(authenticate_pool(&network), [true, true]);
    }

    #[test]
    fn rejects_exactly_the_invalid_batches_of_a_pool() {
        let network = TestNetwork::new(4);
        let payments: Vec<_> = (0..20)
            .map(|sequence| network.sign_payment("alice", sequence, "bob", 1))
            .collect();
        let mut forged_bytes = payments[0].get_bytes().to_vec();
        *forged_bytes.iter_mut().nth_back(40).unwrap() ^= 1;
        let with_forgery = [
            payments.clone(),
            vec![Transaction::decode(forged_bytes.into()).unwrap()],
        ]
        .concat();
        let foreign_payment = TestNetwork::new(3).sign_payment("alice", 0, "bob", 1);

        let pool = [
            create_job(&network, payments.clone(), |_| ()),
            create_job(&network, with_forgery, |_| ()),
            create_job(&network, vec![foreign_payment], |_| ()),
            // A byte of the owner's signature, then a byte of the body.
            create_job(&network, payments.clone(), |bytes| bytes[100] ^= 1),
            create_job(&network, payments.clone(), |bytes| bytes[200] ^= 1),
            create_job(&network, payments, |_| ()),
        ];
        let batches = authenticate_batches(&network.committee, &pool);
        let are_authentic: Vec<_> = batches.iter().map(Option::is_some).collect();
        assert_eq!(are_authentic, [true, true, false, false, false, true]);
    }
}
