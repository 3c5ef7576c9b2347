use std::{collections::BTreeSet, sync::atomic::Ordering, time::Duration};

use futures_util::{FutureExt, future::join_all};
use vatrena_client::{
    Client, ClientOptions, LogContent, NodeError, ValidatorHealth, proto::ReadLogRequest,
};
use vatrena_types::{
    Batch, Outcome, Transaction,
    testing::{derive_key, parse_account},
};

use crate::mock::{ACCOUNT_NAME, Behavior, MockNetwork};

const BLOCK_COUNT: u64 = 6;

async fn assert_log_from(mock: &MockNetwork, from_height: u64, content: LogContent) {
    let client = mock.create_client();
    let mut reader = client.read_log(from_height, content);
    for height in from_height..=BLOCK_COUNT {
        let block = reader.read_block().await.unwrap();
        let expected = mock.ledger.lock().blocks[height as usize - 1].clone();
        assert_eq!(block.header, expected.finalized.header);
        let transactions: Vec<_> = block.iter_transactions().collect();
        assert_eq!(
            transactions,
            [&expected.batches[0].get_transactions()[0]]
                [..usize::from(content != LogContent::Headers)]
        );
        assert_eq!(
            block.outcomes,
            [Outcome::Settled][..usize::from(content == LogContent::Outcomes)]
        );
        assert_eq!(client.get_high_water_mark(), height);
        if height == 4 {
            reader.switch_validator();
        }
    }
}

#[tokio::test]
async fn reads_never_go_below_the_high_water_mark_with_a_faulty_minority() {
    let behaviors = [
        Behavior::Down,
        Behavior::Silent,
        Behavior::ClaimAbsence,
        Behavior::ServeFirstBlock,
        Behavior::FlipBit { byte_index: 45 },
    ];
    join_all(behaviors.map(async |behavior| {
        let mock = MockNetwork::start(5, &[behavior; 2]).await;
        mock.append_payments(BLOCK_COUNT);
        let create_client = || {
            let client = mock.create_client();
            client.raise_high_water_mark(3);
            client
        };
        let name = parse_account(ACCOUNT_NAME);
        let proof = create_client()
            .get_account(name)
            .await
            .unwrap()
            .expect("the account exists");
        assert_eq!(proof.account.balance, BLOCK_COUNT as i64, "{behavior:?}");
        let settled = create_client()
            .get_settlement(name, 2)
            .await
            .unwrap()
            .expect("the sequence is consumed");
        assert_eq!(
            settled.get_transaction(),
            &mock.sign_payment(2),
            "{behavior:?}"
        );
        assert_eq!(
            create_client().get_head_height().await.unwrap(),
            BLOCK_COUNT,
            "{behavior:?}"
        );

        assert!(
            create_client()
                .get_account(parse_account("nobody"))
                .await
                .unwrap()
                .is_none()
        );
        assert!(
            create_client()
                .get_settlement(name, 99)
                .await
                .unwrap()
                .is_none()
        );
    }))
    .await;
}

#[tokio::test]
async fn accepts_no_account_or_settlement_proof_with_a_flipped_bit() {
    let mock = MockNetwork::start(3, &[]).await;
    mock.append_payments(1);
    let name = parse_account(ACCOUNT_NAME);
    let expected_proof = mock.ledger.lock().prove_account(1);
    for byte_index in (0..330).step_by(3) {
        mock.set_behavior(0, Behavior::FlipBit { byte_index });
        assert_eq!(
            mock.create_client()
                .get_account(name)
                .await
                .unwrap()
                .as_ref(),
            Some(&expected_proof),
            "byte {byte_index}"
        );
        let settled = mock
            .create_client()
            .get_settlement(name, 1)
            .await
            .unwrap()
            .unwrap();
        assert_ne!(settled.validator_index, 0, "byte {byte_index}");
    }
}

#[tokio::test]
async fn read_fails_with_its_cause_if_every_answer_is_stale() {
    let mock = MockNetwork::start(3, &[]).await;
    mock.append_payments(2);
    let options = ClientOptions {
        high_water_mark: 7,
        timeout: Duration::from_secs(2),
        ..ClientOptions::default()
    };
    let error = mock
        .create_group()
        .create_client(options)
        .get_head_height()
        .await
        .unwrap_err();
    assert!(
        error
            .to_string()
            .contains("stale answer at height 2, expected at least 7"),
        "{error}"
    );
}

/// Starts a network whose first block is two hours old, and whose validators have `behaviors`.
async fn start_with_old_block(behaviors: &[Behavior]) -> MockNetwork {
    let mock = MockNetwork::start(3, behaviors).await;
    mock.ledger.lock().clock_lag_ms = 7_200_000;
    mock.append_payments(1);
    mock.ledger.lock().clock_lag_ms = 0;
    mock.append_payments(2);
    mock
}

#[tokio::test]
async fn new_client_skips_validators_that_answer_from_the_past() {
    let mock = start_with_old_block(&[Behavior::CutOff; 2]).await;
    let name = parse_account(ACCOUNT_NAME);
    let proof = mock.create_client().get_account(name).await.unwrap();
    assert_eq!(proof.unwrap().account.balance, 3);
    assert!(
        mock.create_client()
            .get_settlement(name, 2)
            .await
            .unwrap()
            .is_some()
    );
    assert_eq!(mock.create_client().get_head_height().await.unwrap(), 3);
}

/// The timestamp of a log that is dated ahead says nothing about an answer's age.
#[tokio::test]
async fn new_client_skips_a_validator_that_answers_from_the_past_of_a_log_that_is_dated_ahead() {
    let mock = MockNetwork::start(3, &[Behavior::CutOff]).await;
    mock.ledger.lock().clock_lead_ms = 3_600_000;
    mock.append_payments(1);
    mock.ledger.lock().clock_lead_ms = 10_800_000;
    mock.append_payments(2);
    let name = parse_account(ACCOUNT_NAME);
    let proof = mock.create_client().get_account(name).await.unwrap();
    let balance = proof.unwrap().account.balance;
    assert_eq!(balance, 3, "the client accepted a superseded balance");
}

#[tokio::test]
async fn node_that_proves_the_current_height_cannot_serve_an_earlier_balance() {
    let mock = MockNetwork::start(3, &[Behavior::ServeFirstBalance]).await;
    mock.append_payments(3);
    let name = parse_account(ACCOUNT_NAME);
    let recent = mock.create_client().get_recent_account(name).await.unwrap();
    assert_eq!(recent.unwrap().account.balance, 1);
    let proof = mock.create_client().get_account(name).await.unwrap();
    assert_eq!(proof.unwrap().account.balance, 3);
}

#[tokio::test]
async fn concurrent_reads_share_only_proofs_of_the_height_that_start_after_them() {
    let mock = MockNetwork::start(1, &[]).await;
    mock.append_payments(1);
    let (client, name) = (mock.create_client(), parse_account(ACCOUNT_NAME));
    let count_proofs = || mock.pipeline.head_count.load(Ordering::Relaxed);
    client.get_account(name).await.unwrap();
    let initial_count = count_proofs();
    client.get_account(name).await.unwrap();
    assert!(count_proofs() > initial_count);
    let results = join_all((0..200).map(|_| client.get_account(name))).await;
    assert!(results.iter().all(Result::is_ok));
    assert!(count_proofs() < initial_count + 20, "{}", count_proofs());
}

#[tokio::test]
async fn read_ignores_a_proof_of_the_height_that_is_in_flight_at_its_start() {
    let mock = MockNetwork::start(3, &[Behavior::ServeFirstBalance]).await;
    mock.append_payments(1);
    let (client, name) = (mock.create_client(), parse_account(ACCOUNT_NAME));
    // The proof of height 1 continues after the cancellation of this read.
    assert!(client.get_account(name).now_or_never().is_none());
    while mock.pipeline.head_count.load(Ordering::Relaxed) == 0 {
        tokio::task::yield_now().await;
    }
    mock.append_payments(2);
    let proof = client.get_account(name).await.unwrap();
    assert_eq!(proof.unwrap().account.balance, 3);
}

#[tokio::test]
async fn default_client_accepts_no_old_balance_absence_or_head() {
    let mock = start_with_old_block(&[Behavior::CutOff; 3]).await;
    let client = mock.create_group().create_client(ClientOptions {
        timeout: Duration::from_secs(2),
        ..ClientOptions::default()
    });
    client.connect().await.unwrap();
    let name = parse_account(ACCOUNT_NAME);
    let errors = tokio::join!(
        async { client.get_account(name).await.unwrap_err() },
        async {
            client
                .get_account(parse_account("nobody"))
                .await
                .unwrap_err()
        },
        async { client.get_settlement(name, 2).await.unwrap_err() },
        async { client.get_head_height().await.unwrap_err() },
    );
    for error in <[_; 4]>::from(errors) {
        assert!(
            matches!(error.last_error, NodeError::Outdated { .. }),
            "{error}"
        );
    }
    // A receipt is final, whatever its age.
    assert!(client.get_settlement(name, 1).await.unwrap().is_some());
}

#[tokio::test]
async fn log_has_no_gap_or_repeat_whichever_validator_answers() {
    for behavior in [
        Behavior::Honest,
        Behavior::Down,
        Behavior::ClaimAbsence,
        Behavior::ServeFirstBlock,
    ] {
        let mock = MockNetwork::start(3, &[behavior]).await;
        mock.append_payments(BLOCK_COUNT);
        for content in [
            LogContent::Headers,
            LogContent::Transactions,
            LogContent::Outcomes,
        ] {
            assert_log_from(&mock, 2, content).await;
        }
    }
}

#[tokio::test]
async fn certified_padding_is_neither_a_block_of_the_log_nor_its_head() {
    let mock = MockNetwork::start(3, &[Behavior::ServePadding]).await;
    mock.append_payments(BLOCK_COUNT);
    assert_log_from(&mock, 2, LogContent::Transactions).await;
    let head_height = mock.create_client().get_head_height().await.unwrap();
    assert_eq!(head_height, BLOCK_COUNT);
}

#[tokio::test]
async fn log_reader_accepts_no_altered_header_batch_or_outcome() {
    let mock = MockNetwork::start(3, &[]).await;
    mock.append_payments(BLOCK_COUNT);
    // The first run is two headers, then a batch and outcomes for each.
    for (item_index, byte_index) in (0..6)
        .flat_map(|item_index| [0, 20, 60, 170, 250].map(|byte_index| (item_index, byte_index)))
    {
        mock.set_behavior(
            0,
            Behavior::CorruptLogItem {
                item_index,
                byte_index,
            },
        );
        assert_log_from(&mock, 1, LogContent::Outcomes).await;
    }
}

const LARGE_BLOCK_BATCH_COUNT: u16 = 8;

/// Starts 20 validators with a log of blocks that a reader takes in stripes from the second on.
pub async fn start_with_large_blocks(behaviors: &[Behavior]) -> MockNetwork {
    let mock = MockNetwork::start(20, behaviors).await;
    let sign_large_payment = |sequence| {
        let body = *mock.sign_payment(sequence).get_body();
        Transaction::sign_body(body, &[7; 40_000], &derive_key(ACCOUNT_NAME)).unwrap()
    };
    for block_index in 0..BLOCK_COUNT {
        let fill_lane = |lane: u16| {
            let sequence = 100 * block_index + 10 * u64::from(lane);
            (
                lane,
                [sequence, sequence + 1].map(sign_large_payment).into(),
            )
        };
        let lanes = (0..LARGE_BLOCK_BATCH_COUNT).map(fill_lane).collect();
        mock.ledger.lock().append_block(lanes);
    }
    mock
}

pub async fn assert_large_log(mock: &MockNetwork, client: &Client) {
    let mut reader = client.read_log(1, LogContent::Outcomes);
    for height in 1..=BLOCK_COUNT {
        // A cancelled read loses nothing.
        let block = match reader.read_block().now_or_never() {
            Some(block) => block.unwrap(),
            None => reader.read_block().await.unwrap(),
        };
        let expected = mock.ledger.lock().blocks[height as usize - 1].clone();
        assert_eq!(block.header, expected.finalized.header);
        assert_eq!(block.outcomes, expected.outcomes);
        let list_ids = |batches: &[Batch]| batches.iter().map(Batch::get_id).collect::<Vec<_>>();
        assert_eq!(list_ids(&block.batches), list_ids(&expected.batches));
    }
}

#[tokio::test]
async fn log_reader_takes_each_stripe_of_large_blocks_from_another_validator() {
    let mock = start_with_large_blocks(&[]).await;
    assert_large_log(&mock, &mock.create_client()).await;
    let requests = mock.pipeline.log_requests.lock();
    let striped_requests = requests
        .iter()
        .filter(|(_, request)| request.stripe_count > 1);
    let validators: BTreeSet<_> = striped_requests.map(|(index, _)| index).collect();
    assert!(validators.len() >= 16, "{requests:?}");
}

#[tokio::test]
async fn log_reader_demotes_only_the_validators_of_false_stripes() {
    const BYZANTINE_COUNT: usize = 9;
    let mock = start_with_large_blocks(&[Behavior::ForkBatches; BYZANTINE_COUNT]).await;
    let client = mock.create_client();
    assert_large_log(&mock, &client).await;
    let health = client.get_group().get_validator_health();
    let demoted: Vec<_> = (0..health.len())
        .filter(|index| health[*index] != ValidatorHealth::Healthy)
        .collect();
    assert!(
        demoted.len() > 1 && demoted.iter().all(|index| *index < BYZANTINE_COUNT),
        "{demoted:?}"
    );
}

#[tokio::test]
async fn log_reader_replaces_lagging_stripes_that_never_stall() {
    // Within every stall timeout, but the whole log would take such a validator over 3 s.
    let slow = Behavior::Slow(Duration::from_millis(350));
    let mock =
        start_with_large_blocks(&[Behavior::Honest, slow, slow, slow, slow, slow, slow]).await;
    assert_large_log(&mock, &mock.create_client()).await;
    let requests = mock.pipeline.log_requests.lock();
    let is_replacement = |(index, request): &(_, ReadLogRequest)| {
        !(1..=6).contains(index)
            && requests.iter().any(|(slow_index, slow_request)| {
                (1..=6).contains(slow_index)
                    && (slow_request.stripe_count, slow_request.stripe_index)
                        == (request.stripe_count, request.stripe_index)
            })
    };
    assert!(requests.iter().any(is_replacement), "{requests:?}");
}

#[tokio::test]
async fn log_reader_passes_a_minority_of_stalled_stripes() {
    let mock = start_with_large_blocks(&[Behavior::StallLog { last_height: 3 }; 9]).await;
    assert_large_log(&mock, &mock.create_client()).await;
}

#[tokio::test]
async fn log_reader_leaves_an_only_source_that_sends_each_item_just_in_time() {
    // The first block takes this validator 22 s, and no item exceeds the stall timeout.
    let mock = start_with_large_blocks(&[Behavior::Slow(Duration::from_secs(2))]).await;
    let mut reader = mock.create_client().read_log(1, LogContent::Outcomes);
    // A caller that cancels each read early must not keep the reader at that validator.
    let block = loop {
        if let Ok(block) =
            tokio::time::timeout(Duration::from_millis(500), reader.read_block()).await
        {
            break block.unwrap();
        }
    };
    assert_ne!(block.validator_index, 0);
}

#[tokio::test]
async fn faulty_minority_neither_confirms_nor_denies_a_payer() {
    use Behavior::{DenyLookups, Honest, Silent};
    for (behaviors, is_confirmed) in [
        (
            [Honest, Honest, DenyLookups, DenyLookups, DenyLookups],
            false,
        ),
        ([DenyLookups, DenyLookups, Honest, Honest, Honest], true),
        ([Silent, Silent, Honest, Honest, Honest], true),
    ] {
        let mock = MockNetwork::start(5, &behaviors).await;
        mock.append_payments(1);
        let (client, payment) = (mock.create_client(), mock.sign_payment(2));
        match client.confirm_payer(&payment).await {
            Ok(()) => assert!(is_confirmed, "{behaviors:?}"),
            Err(error) => assert!(!is_confirmed && error.is_access_denied(), "{error}"),
        }
    }
}

/// The first validator's absence is signed by a quorum, as of a block that is no longer the newest.
#[tokio::test]
async fn new_client_accepts_no_absence_from_before_the_newest_block() {
    let mock = MockNetwork::start(3, &[Behavior::CutOff]).await;
    mock.ledger.lock().clock_lead_ms = 3_600_000;
    mock.append_payments(2);
    let settled = mock
        .create_client()
        .get_settlement(parse_account(ACCOUNT_NAME), 2)
        .await;
    assert!(settled.unwrap().is_some());
}

#[tokio::test]
async fn a_minority_cannot_redirect_a_payload_to_another_member() {
    let mock = MockNetwork::start(5, &[Behavior::NameWrongMember; 2]).await;
    let (client, payee) = (mock.create_client(), parse_account("bob"));
    assert_eq!(
        client.find_account_member(payee).await.unwrap(),
        Some(vatrena_types::ValidatorIndex(0))
    );

    mock.kill_validator(4);
    let options = ClientOptions {
        timeout: Duration::from_secs(1),
        ..ClientOptions::default()
    };
    mock.create_group()
        .create_client(options)
        .find_account_member(payee)
        .await
        .unwrap_err();
}
