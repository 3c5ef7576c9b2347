//! Verification of received batches.
//!
//! A signature costs half as much in a batch of 512 as in a batch of 33, so the signatures of all
//! lanes are pooled for a short time and verified together.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::Mutex;
use vatrena_lanes::Input;
use vatrena_runtime::{QueueReceiver, QueueSender, STOP_CHECK_INTERVAL, stages::Stage};
use vatrena_types::{
    Batch, BatchHeader, BatchId, Committee, SignatureCheck, Statement, verify_signatures,
};

use super::{BulkContext, pipeline::Completion, writer::WriteJob};

/// A pool this large is verified without waiting for more: about 800 payments, or 4 ms of work.
const POOL_BYTES: usize = 400 << 10;

pub(super) struct VerificationJob {
    pub id: BatchId,
    pub bytes: Bytes,
    pub checks_transactions: bool,
    pub received_at: Instant,
}

/// One thread at a time, the one that has locked `jobs`, collects a pool; the others verify theirs.
pub(super) fn run_verifier(
    context: &BulkContext,
    jobs: &Mutex<QueueReceiver<VerificationJob>>,
    writes: &QueueSender<WriteJob>,
    completions: &QueueSender<Completion>,
) -> anyhow::Result<()> {
    let pool_time = Duration::from_micros(context.config.verification_pool_us);
    while !context.is_stopping() {
        let pool = collect_pool(&jobs.lock(), pool_time);
        for (job, batch) in pool.iter().zip(verify_pool(&context.committee, &pool)) {
            context
                .status
                .stages
                .record_latency(Stage::Verification, job.received_at.elapsed());
            let pipeline_bytes = job.bytes.len();
            match batch {
                Some(batch) => writes.try_push(
                    WriteJob::Append {
                        batch: Arc::new(batch),
                        pipeline_bytes,
                    },
                    pipeline_bytes,
                )?,
                None => completions.try_push((Input::Invalid(job.id), pipeline_bytes), 0)?,
            }
        }
    }
    Ok(())
}

fn collect_pool(
    jobs: &QueueReceiver<VerificationJob>,
    pool_time: Duration,
) -> Vec<VerificationJob> {
    let Some(first_job) = jobs.pop_with_timeout(STOP_CHECK_INTERVAL) else {
        return Vec::new();
    };
    let mut size_bytes = first_job.bytes.len();
    if size_bytes + jobs.get_queued_bytes() < POOL_BYTES {
        // Sleeping, unlike waiting on the queue, costs one wake-up for the whole pool.
        std::thread::sleep(pool_time);
    }
    let mut pool = vec![first_job];
    while size_bytes < POOL_BYTES
        && let Some(job) = jobs.try_pop()
    {
        size_bytes += job.bytes.len();
        pool.push(job);
    }
    pool
}

/// Returns, for each job, its batch if it is valid.
fn verify_pool(committee: &Committee, pool: &[VerificationJob]) -> Vec<Option<Batch>> {
    let mut batches: Vec<_> = pool
        .iter()
        .map(|job| decode_batch(committee, job))
        .collect();
    let header_messages: Vec<_> = batches
        .iter()
        .map(|batch| {
            batch
                .as_ref()
                .map(|batch| committee.encode_statement(batch.get_header()))
        })
        .collect();

    let (mut checks, mut check_ranges) = (Vec::new(), Vec::new());
    for (job_index, (batch, message)) in batches.iter().zip(&header_messages).enumerate() {
        let (Some(batch), Some(message)) = (batch, message) else {
            continue;
        };
        let key = committee
            .get_key(batch.get_id().lane)
            .expect("the state machine admits only existing lanes");
        let first_check = checks.len();
        checks.push(SignatureCheck {
            key,
            domain: BatchHeader::DOMAIN,
            message,
            signature: &batch.get_signed_header().signature,
        });
        if pool[job_index].checks_transactions {
            checks.extend(
                batch
                    .get_transactions()
                    .iter()
                    .map(|transaction| transaction.get_signature_check()),
            );
        }
        check_ranges.push((job_index, first_check..checks.len()));
    }
    if verify_signatures(&checks) {
        return batches;
    }
    // One more batch verification per job decides. Isolating each invalid signature would let a
    // sender multiply the cost of its bytes; see `journal/protocol-review.md`.
    check_ranges.retain(|(_, range)| !verify_signatures(&checks[range.clone()]));
    for (job_index, _) in check_ranges {
        if let Some(batch) = batches[job_index].take() {
            tracing::warn!(batch = ?batch.get_id(), "received a batch with an invalid signature");
        }
    }
    batches
}

fn decode_batch(committee: &Committee, job: &VerificationJob) -> Option<Batch> {
    let decode = || -> anyhow::Result<Batch> {
        let batch = Batch::decode(job.bytes.clone())?;
        for transaction in batch.get_transactions() {
            transaction.check_network(committee.get_chain_id())?;
        }
        Ok(batch)
    };
    decode()
        .inspect_err(|error| tracing::warn!(batch = ?job.id, %error, "received an invalid batch"))
        .ok()
}

#[cfg(test)]
mod tests {
    use vatrena_types::{Digest, Transaction, testing::TestNetwork};

    use super::*;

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
            checks_transactions: true,
            received_at: Instant::now(),
        }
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
            create_job(&network, with_forgery.clone(), |_| ()),
            create_job(&network, vec![foreign_payment], |_| ()),
            // A byte of the owner's signature, then a byte of the body.
            create_job(&network, payments.clone(), |bytes| bytes[100] ^= 1),
            create_job(&network, payments.clone(), |bytes| bytes[200] ^= 1),
            VerificationJob {
                checks_transactions: false,
                ..create_job(&network, with_forgery, |_| ())
            },
            create_job(&network, payments, |_| ()),
        ];
        let verdicts: Vec<_> = verify_pool(&network.committee, &pool)
            .iter()
            .map(Option::is_some)
            .collect();
        assert_eq!(verdicts, [true, false, false, false, false, true, true]);
    }
}
