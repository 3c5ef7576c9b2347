use std::sync::mpsc;

use vatrena_types::{BatchId, Digest, testing::TestNetwork};

use super::*;

const JOB_CPU_TIME: Duration = Duration::from_millis(5);

/// Returns consecutive batches of one lane, each with 1,024 copies of a payment of `amount`.
fn seal_batches(batch_count: u64, amount: u64) -> Vec<Arc<Batch>> {
    let network = TestNetwork::new(1);
    let payments = vec![network.sign_payment("alice", 1, "bob", amount); 1_024];
    let seal_batch = |height| {
        Batch::seal_transactions(&network.signers[0], height, Digest::ZERO, payments.clone())
    };
    (1..=batch_count).map(seal_batch).map(Arc::new).collect()
}

fn list_ids(batches: &[Arc<Batch>]) -> Vec<BatchId> {
    batches.iter().map(|batch| batch.get_id()).collect()
}

fn create_scheduler() -> Scheduler<usize> {
    let mut scheduler = Scheduler::new(8, true);
    scheduler.checks_early = true;
    scheduler
}

/// Runs one thread until it is idle, and returns the ids of each of its early rounds.
fn run_early_rounds(scheduler: &mut Scheduler<usize>, is_valid: bool) -> Vec<Vec<BatchId>> {
    let mut rounds = Vec::new();
    if scheduler.start_threads(Duration::ZERO) == 1 {
        while let Some(Work::Early(batches)) = scheduler.take_work(Duration::ZERO) {
            assert_eq!(
                scheduler.start_threads(Duration::ZERO),
                0,
                "a second thread starts"
            );
            scheduler.finish_work(JOB_CPU_TIME, JOB_CPU_TIME);
            scheduler.finish_early_round(Duration::ZERO, is_valid);
            rounds.push(list_ids(&batches));
        }
    }
    rounds
}

fn run_slowed_jobs(scheduler: &mut Scheduler<usize>, slowdown: u32) {
    for job in 0..300 {
        scheduler.push_job(Duration::ZERO, job);
        assert_eq!(scheduler.start_threads(Duration::ZERO), 1);
        assert!(scheduler.take_work(Duration::ZERO).is_some());
        scheduler.finish_work(JOB_CPU_TIME * slowdown, JOB_CPU_TIME);
        assert!(scheduler.take_work(Duration::ZERO).is_none());
    }
}

#[test]
fn only_the_batches_of_a_valid_round_are_claimed_as_valid_and_no_rival_of_theirs() {
    let (batches, rivals, mut scheduler) =
        (seal_batches(5, 1), seal_batches(5, 2), create_scheduler());
    scheduler.offer_batches(Duration::ZERO, &batches[..1]);
    assert!(run_early_rounds(&mut scheduler, true).is_empty());
    scheduler.offer_batches(Duration::ZERO, &batches[1..]);
    let mut expected = list_ids(&batches[1..]);
    expected.reverse();
    assert_eq!(run_early_rounds(&mut scheduler, true), [expected]);

    let claimed = [&batches[0], &batches[1], &rivals[2], &batches[3]].map(|batch| batch.get_id());
    let validities = claimed.map(|id| scheduler.early_checks.take_validity(&id));
    assert_eq!(validities, [false, true, false, true]);
}

#[test]
fn a_round_with_a_forgery_marks_nothing_and_pauses_the_early_checks() {
    let (batches, mut scheduler) = (seal_batches(6, 1), create_scheduler());
    scheduler.offer_batches(Duration::ZERO, &batches[..2]);
    assert_eq!(run_early_rounds(&mut scheduler, false).len(), 1);
    scheduler.offer_batches(Duration::from_secs(9), &batches[2..4]);
    assert!(run_early_rounds(&mut scheduler, true).is_empty());
    scheduler.offer_batches(Duration::from_secs(10), &batches[4..]);
    assert_eq!(run_early_rounds(&mut scheduler, true).len(), 1);

    let validities = Vec::from_iter(
        list_ids(&batches)
            .iter()
            .map(|id| scheduler.early_checks.take_validity(id)),
    );
    assert_eq!(validities, [false, false, false, false, true, true]);
}

#[test]
fn batches_that_execution_has_read_get_no_early_check() {
    let (batches, mut scheduler) = (seal_batches(4, 1), create_scheduler());
    scheduler.offer_batches(Duration::ZERO, &batches[..2]);
    scheduler.early_checks.mark_read(&list_ids(&batches[..3]));
    scheduler.offer_batches(Duration::ZERO, &batches[2..]);
    assert!(run_early_rounds(&mut scheduler, true).is_empty());
}

#[test]
fn a_starved_host_starts_threads_only_for_its_backlog() {
    for (slowdowns, job_count, expected_count) in [
        ([1, 1], 4, 4),
        ([1, 1], 64, 8),
        ([1, 3], 4, 1),
        ([1, 3], 12, 3),
        ([1, 3], 64, 8),
        ([3, 1], 4, 4),
    ] {
        let mut scheduler = create_scheduler();
        for slowdown in slowdowns {
            run_slowed_jobs(&mut scheduler, slowdown);
        }
        (0..job_count).for_each(|job| scheduler.push_job(Duration::ZERO, job));
        assert_eq!(
            scheduler.start_threads(Duration::ZERO),
            expected_count,
            "{slowdowns:?}, {job_count} jobs"
        );
    }
}

#[test]
fn a_starved_host_gives_every_job_a_thread_once_one_has_waited_200_ms() {
    let mut scheduler = create_scheduler();
    run_slowed_jobs(&mut scheduler, 3);
    let started_counts = [0, 50, 100, 150, 200, 250].map(|now_ms| {
        let now = Duration::from_millis(now_ms);
        scheduler.push_job(now, 0);
        let started_count = scheduler.start_threads(now);
        if now_ms == 0 {
            // This job takes longer than the test.
            assert!(scheduler.take_work(now).is_some());
        }
        started_count
    });
    assert_eq!(started_counts, [1, 0, 0, 0, 0, 5]);
}

#[test]
fn every_job_is_taken_in_order_under_any_interleaving() {
    use rand::{RngExt as _, SeedableRng as _, rngs::StdRng};

    let batches = seal_batches(2, 1);
    for seed in 0..200 {
        let (mut random, mut scheduler) = (StdRng::seed_from_u64(seed), create_scheduler());
        let (mut pushed_count, mut taken_jobs) = (0, Vec::new());
        let (mut seeking_count, mut running_works) = (0, Vec::<Work<usize>>::new());
        while pushed_count < 100 || seeking_count + running_works.len() > 0 {
            match random.random_range(0..4) {
                0 if pushed_count < 100 => {
                    scheduler.push_job(Duration::ZERO, pushed_count);
                    pushed_count += 1;
                }
                1 if pushed_count < 100 => scheduler.offer_batches(Duration::ZERO, &batches),
                2 if seeking_count > 0 => {
                    seeking_count -= 1;
                    let work = scheduler.take_work(Duration::ZERO);
                    if let Some(Work::Ordered(jobs)) = &work {
                        taken_jobs.extend_from_slice(jobs);
                    }
                    running_works.extend(work);
                }
                3 if !running_works.is_empty() => {
                    let work =
                        running_works.swap_remove(random.random_range(0..running_works.len()));
                    scheduler.finish_work(
                        JOB_CPU_TIME * random.random_range(1..=1 + seed as u32 % 8),
                        JOB_CPU_TIME,
                    );
                    if let Work::Early(_) = work {
                        scheduler.finish_early_round(Duration::ZERO, true);
                    }
                    seeking_count += 1;
                }
                _ => {}
            }
            seeking_count += scheduler.start_threads(Duration::ZERO);
            assert!(seeking_count + running_works.len() <= 8);
        }
        assert_eq!(taken_jobs, Vec::from_iter(0..100), "seed {seed}");
    }
}

#[test]
fn a_claim_waits_for_the_running_round_and_gets_its_result() {
    for result in [Some(true), Some(false), None] {
        let (queue, batches) = (VerificationQueue::new(true), seal_batches(2, 1));
        queue.set_checks_early(true);
        queue.offer_batches(&batches);
        let (start_sender, round_start) = mpsc::channel();
        let validities = std::thread::scope(|scope| {
            scope.spawn(|| {
                queue.run_thread(|_| {
                    start_sender.send(()).unwrap();
                    // A claim that did not wait would most likely return during this time.
                    std::thread::sleep(Duration::from_millis(50));
                    result.ok_or_else(|| anyhow::anyhow!("the verifiers disagree"))
                })
            });
            round_start.recv().unwrap();
            let validities = queue.claim_batches(&batches);
            queue.close_queue();
            validities
        });
        assert_eq!(validities, [result == Some(true); 2]);
    }
}
