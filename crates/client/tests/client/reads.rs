use std::time::Duration;

use futures_util::{FutureExt, future::join_all};
use vatrena_client::{ClientOptions, LogContent, NodeError};
use vatrena_types::{
    Outcome, Transaction,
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

#[tokio::test]
async fn log_reader_stripes_large_blocks_over_several_connections() {
    let mock = MockNetwork::start(3, &[]).await;
    let sign_large_payment = |sequence| {
        let body = *mock.sign_payment(sequence).get_body();
        Transaction::sign_body(body, &[7; 60_000], &derive_key(ACCOUNT_NAME)).unwrap()
    };
    for block_index in 0..BLOCK_COUNT {
        let fill_lane = |lane: u16| {
            let first_sequence = 100 * block_index + 10 * u64::from(lane);
            (
                lane,
                (first_sequence..first_sequence + 4)
                    .map(sign_large_payment)
                    .collect(),
            )
        };
        mock.ledger
            .lock()
            .append_block((0..3).map(fill_lane).collect());
    }
    let client = mock.create_client();
    let mut reader = client.read_log(1, LogContent::Outcomes);
    reader.read_block().await.unwrap();
    // A cancelled read drops its stream, so that the next one certainly uses the new connections.
    while reader.read_block().now_or_never().is_some() {}
    while reader.get_next_height() <= BLOCK_COUNT {
        assert_eq!(
            reader.read_block().await.unwrap().outcomes,
            [Outcome::Settled; 12]
        );
    }
    assert!(client.get_group().get_statistics().connection_count >= 9);
}
