//! No member fills the others' disks or state at will.

use std::{sync::Arc, time::Duration};

use vatrena_client::{
    ClientOptions, Scope, SubmitError,
    proto::{RefusalCause, Settlement, submit_response::Event},
    transport::RpcClient,
};
use vatrena_node::config::NodeConfig;
use vatrena_types::{
    CommitReceipt, Operation, Outcome, PaymentDetails, ReasonCode, ReservationKey, Transaction,
    TransactionBody, ValidatorIndex, decode,
    testing::{derive_key, parse_account},
};

use crate::cluster::{Cluster, OPENING_BALANCE, VALIDATOR_COUNT, submit_directly, wait_for_value};

/// Signs a payment of 60 kB.
pub fn sign_large_payment(
    cluster: &Cluster,
    payer: &str,
    sequence: u64,
    amount: u64,
) -> Transaction {
    let body = *cluster
        .network
        .sign_payment(payer, sequence, "bob", amount)
        .get_body();
    Transaction::sign_body(body, &[7; 60_000], &derive_key(payer)).unwrap()
}

/// Submits `transactions`, and returns the message of a refusal that contains `text`.
async fn find_refusal(
    rpc_client: &mut RpcClient,
    transactions: &[Transaction],
    text: &str,
) -> Option<String> {
    let events = submit_directly(rpc_client, transactions).await;
    events.into_iter().flatten().find_map(|event| match event {
        Event::Refusal(refusal) if refusal.message.contains(text) => {
            let expected_cause = if refusal.message.contains("do not settle") {
                RefusalCause::ExpectedRejection
            } else {
                RefusalCause::Overloaded
            };
            assert!(refusal.cause() == expected_cause && refusal.retry_after_ms > 0);
            Some(refusal.message)
        }
        _ => None,
    })
}

async fn wait_for_settlement(rpc_client: &mut RpcClient, transaction: Transaction) -> Settlement {
    match &submit_directly(rpc_client, &[transaction]).await[0][..] {
        [Event::Commit(_), Event::Settlement(settlement)] => settlement.clone(),
        events => panic!("the transaction got {events:?}"),
    }
}

#[tokio::test]
async fn replays_are_answered_from_the_log_and_not_stored_again() {
    let cluster = Cluster::start().await;
    let with_sequence = cluster.network.sign_payment("alice", 1, "bob", 7);
    let details = PaymentDetails {
        reference: Some("invoice 1".parse().unwrap()),
        ..PaymentDetails::default()
    };
    let sign_with_id = |expires_at_ms| {
        let body = TransactionBody {
            sequence: 0,
            expires_at_ms,
            ..*with_sequence.get_body()
        };
        Transaction::sign_with_details(body, Some(&details), &[], &derive_key("alice")).unwrap()
    };
    let conflicting = cluster.network.sign_payment("alice", 1, "bob", 8);
    for (first, other) in [
        (with_sequence.clone(), conflicting),
        (sign_with_id(u64::MAX), sign_with_id(u64::MAX - 1)),
    ] {
        // Sent directly, since the library may send a second copy before the first is executed.
        let mut rpc_client = cluster.connect_directly(1).await;
        let first_settlement = wait_for_settlement(&mut rpc_client, first.clone()).await;
        for events in submit_directly(&mut rpc_client, &vec![first.clone(); 200]).await {
            let [Event::Commit(commit), Event::Settlement(settlement)] = &events[..] else {
                panic!("a replay got {events:?}");
            };
            let commit_receipt = CommitReceipt {
                transaction: first.clone(),
                proof: decode(&commit.proof).unwrap(),
                certificate: Arc::new(decode(&commit.certificate).unwrap()),
            };
            commit_receipt
                .verify_receipt(&cluster.network.committee)
                .unwrap();
            assert_eq!(settlement.proof, first_settlement.proof);
        }
        let events = submit_directly(&mut rpc_client, &[other]).await;
        assert!(
            matches!(&events[0][..], [Event::Settlement(answer)] if answer.transaction == first.get_bytes())
        );
    }
    // A later block than any that could hold a replay.
    cluster.open_account("member-0", 3, "carol").await;
    assert_eq!(cluster.count_stored_transactions("alice").await, 2);
    assert!(cluster.get_report(1).replay_count >= 402);
}

#[tokio::test(flavor = "multi_thread")]
async fn failures_exhaust_the_credential_and_then_its_member_but_block_no_good_payment() {
    let cluster = Cluster::start().await;
    let mut sequences = 1..;
    let mut sign_overdrafts = |count| -> Vec<_> {
        let sign_overdraft =
            |sequence| sign_large_payment(&cluster, "alice", sequence, 2 * OPENING_BALANCE);
        sequences.by_ref().take(count).map(sign_overdraft).collect()
    };
    let credential = cluster.issue_credential("member-1", &Scope::ALL);
    // Each round has a new connection.
    wait_for_value("the credential's quota is exhausted", async || {
        let mut rpc_client = cluster.connect_with(0, &credential).await;
        find_refusal(
            &mut rpc_client,
            &sign_overdrafts(60),
            "the credential has exhausted",
        )
        .await
    })
    .await;
    let message = wait_for_value("the member's quota is exhausted", async || {
        let credential = cluster.issue_credential("member-1", &Scope::ALL);
        let mut rpc_client = cluster.connect_with(0, &credential).await;
        find_refusal(
            &mut rpc_client,
            &sign_overdrafts(60),
            "the member has exhausted",
        )
        .await
    })
    .await;
    assert!(
        message.ends_with("transactions that do not settle"),
        "{message}"
    );

    let payment = cluster.network.sign_payment("alice", 1 << 20, "bob", 1);
    wait_for_settlement(&mut cluster.connect_with(0, &credential).await, payment).await;
    let overdraft = sign_overdrafts(1).remove(0);
    wait_for_settlement(&mut cluster.connect_directly(0).await, overdraft).await;
    assert!(cluster.get_report(0).refusal_counts["expected_rejection"] >= 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_members_volume_through_one_validator_counts_at_the_others() {
    let cluster = Cluster::start_with_config(NodeConfig {
        member_quota_mib_s: 1,
        ..NodeConfig::default()
    })
    .await;
    let mut sequences = 1..;
    let (mut first, mut second) = (
        cluster.connect_directly(0).await,
        cluster.connect_directly(1).await,
    );
    wait_for_value("the second validator refuses", async || {
        let sign_payment = |sequence| sign_large_payment(&cluster, "alice", sequence, 1);
        let payments: Vec<_> = sequences.by_ref().take(100).map(sign_payment).collect();
        submit_directly(&mut first, &payments).await;
        let small_payment = cluster
            .network
            .sign_payment("alice", sequences.next()?, "bob", 1);
        find_refusal(&mut second, &[small_payment], "exceeds member_quota_mib_s").await
    })
    .await;
    let revocation =
        cluster
            .network
            .sign_operation("member-0", 3, Operation::RevokeCredential { serial: 1 });
    wait_for_settlement(&mut second, revocation).await;
    cluster.open_account("member-1", 1, "carol").await;
}

#[tokio::test]
async fn invalid_signatures_are_limited_across_connections() {
    let cluster = Cluster::start().await;
    let credential = cluster.issue_credential("member-1", &Scope::ALL);
    let body = *cluster
        .network
        .sign_payment("alice", 1, "bob", 1)
        .get_body();
    let forgeries = vec![Transaction::sign_body(body, &[], &derive_key("bob")).unwrap(); 400];
    let endpoint = cluster.create_endpoint(0, Some(&credential));
    cluster.wait_for_validator(0).await;
    // One connection's forgeries stay below the burst.
    wait_for_value("the quota is exhausted", async || {
        find_refusal(
            &mut endpoint.connect().await.unwrap(),
            &forgeries,
            "invalid signatures",
        )
        .await
    })
    .await;
    let payment = cluster.network.sign_payment("alice", 1, "bob", 1);
    wait_for_settlement(&mut cluster.connect_directly(0).await, payment).await;
}

#[tokio::test]
async fn a_nearly_full_node_refuses_payments_and_keeps_serving() {
    let mut cluster = Cluster::start().await;
    cluster.edit_config(0, |config| config.min_free_disk_mib = Some(1 << 40));
    cluster.restart_nodes();
    wait_for_value("the node reports its disk", async || {
        let status = cluster.client.get_status(0).await.ok()?;
        (status.refusal?.message.contains("nearly full") && status.is_current).then_some(())
    })
    .await;
    let credential = cluster.issue_credential("member-0", &Scope::ALL);
    let mut rpc_client = cluster
        .create_endpoint(0, Some(&credential))
        .connect()
        .await
        .unwrap();
    let payment = cluster.network.sign_payment("alice", 1, "bob", 1);
    assert!(
        find_refusal(
            &mut rpc_client,
            std::slice::from_ref(&payment),
            "nearly full"
        )
        .await
        .is_some()
    );
    let settled = cluster.settle_transaction(payment).await;
    assert_eq!(settled.get_outcome(), Outcome::Settled);
    let request = vatrena_client::proto::GetAccountRequest {
        name: "bob".to_owned(),
        minimum_height: settled.get_height(),
        ..Default::default()
    };
    rpc_client.get_account(request).await.unwrap();
    let revocation =
        cluster
            .network
            .sign_operation("member-0", 3, Operation::RevokeCredential { serial: 1 });
    wait_for_settlement(&mut rpc_client, revocation).await;
}

/// Returns `transaction` with the signature of another key.
pub fn forge_signature(transaction: &Transaction) -> Transaction {
    let (body, remittance) = (*transaction.get_body(), transaction.get_remittance());
    Transaction::sign_body(body, remittance, &derive_key("mallory")).unwrap()
}

/// An overdraft is refused earlier than a covered payment, which once revealed any payer's balance.
#[tokio::test(flavor = "multi_thread")]
async fn a_forged_payment_gets_one_answer_whatever_its_payers_balance() {
    let cluster = Cluster::start().await;
    let credential = cluster.issue_credential("member-2", &[Scope::Submit, Scope::ReadOwn]);
    let mut rpc_client = cluster.connect_with(0, &credential).await;
    // Together these exceed the part of the quota that expected failures may use.
    for amount in [OPENING_BALANCE, OPENING_BALANCE + 1].repeat(6) {
        let forgery = forge_signature(&sign_large_payment(&cluster, "alice", 1, amount));
        for events in submit_directly(&mut rpc_client, &vec![forgery; 40]).await {
            let [Event::Refusal(refusal)] = &events[..] else {
                panic!("a forgery got {events:?}");
            };
            assert!(!refusal.message.contains("do not settle"), "{refusal:?}");
        }
    }
    let payment = cluster.network.sign_payment("alice", 1, "bob", 1);
    wait_for_settlement(&mut rpc_client, payment).await;

    let mut overdrafts =
        (2..).map(|sequence| sign_large_payment(&cluster, "alice", sequence, u64::MAX));
    wait_for_value("signed overdrafts exhaust the quota", async || {
        let transactions = Vec::from_iter(overdrafts.by_ref().take(60));
        find_refusal(&mut rpc_client, &transactions, "do not settle").await
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn forged_replays_exhaust_the_quota_of_invalid_signatures() {
    let cluster = Cluster::start().await;
    let mut rpc_client = cluster.connect_directly(0).await;
    let payment = cluster.network.sign_payment("alice", 1, "bob", 1);
    let forgeries = vec![forge_signature(&payment); 600];
    wait_for_settlement(&mut rpc_client, payment).await;
    wait_for_value("the quota is exhausted", async || {
        find_refusal(&mut rpc_client, &forgeries, "quota of invalid signatures").await
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_overdrafts_end_with_their_cause_and_hold_back_no_funded_payment() {
    let cluster = Cluster::start().await;
    let credential = cluster.issue_credential("member-1", &Scope::ALL);
    let (client, mut sequences) = (cluster.create_client(&credential), 1..);
    let error = wait_for_value("the validators refuse an overdraft", async || {
        let submit_overdraft = async |sequence| {
            let overdraft = sign_large_payment(&cluster, "alice", sequence, u64::MAX);
            client.submit(overdraft).wait_for_settlement().await.err()
        };
        let overdrafts = sequences.by_ref().take(40).map(submit_overdraft);
        let errors = futures_util::future::join_all(overdrafts).await;
        errors.into_iter().flatten().next()
    })
    .await;
    assert!(
        matches!(error, SubmitError::QuotaExceeded(_))
            && error.to_string().contains("do not settle"),
        "{error}"
    );
    // A payment in the group's backlog would have no copy yet.
    let mut submission = client.submit(cluster.network.sign_payment("alice", 0, "bob", 1));
    assert_eq!(submission.get_history().copy_count, 1);
    let settled = submission.wait_for_settlement().await.unwrap();
    assert_eq!(settled.get_outcome(), Outcome::Settled);
}

#[tokio::test(flavor = "multi_thread")]
async fn payments_that_wait_behind_a_refusal_report_its_cause() {
    let mut cluster = Cluster::start().await;
    for index in 0..VALIDATOR_COUNT {
        cluster.edit_config(index, |config| config.min_free_disk_mib = Some(1 << 40));
    }
    cluster.restart_nodes();
    for index in 0..VALIDATOR_COUNT as u16 {
        wait_for_value("the node reports its disk", async || {
            let status = cluster.client.get_status(index).await.ok()?;
            (status.refusal?.message.contains("nearly full") && status.is_current).then_some(())
        })
        .await;
    }
    let credential = cluster.issue_credential("member-0", &Scope::ALL);
    let group = cluster.create_client(&credential).get_group().clone();
    let submit_payment = async |sequence, timeout_ms| {
        let client = group.create_client(ClientOptions {
            timeout: Duration::from_millis(timeout_ms),
            ..ClientOptions::default()
        });
        let payment = cluster.network.sign_payment("alice", sequence, "bob", 1);
        client
            .submit(payment)
            .wait_for_settlement()
            .await
            .unwrap_err()
    };
    // A payment that was not sent has had no refusal of its own.
    let find_unsent_payment = wait_for_value("an unsent payment names the cause", async || {
        let error = submit_payment(0, 20).await;
        let has_cause = error.to_string().contains("min_free_disk_mib");
        (has_cause && matches!(error, SubmitError::NotSent { .. })).then_some(())
    });
    tokio::select! {
        error = submit_payment(1, 600_000) => panic!("{error}"),
        () = find_unsent_payment => {}
    }
}

/// Signs an `operation` of 60 kB, whose id is in the namespace of `member`.
fn sign_large_operation(
    cluster: &Cluster,
    (member, signer): (u16, &str),
    index: u64,
    operation: Operation,
) -> Transaction {
    let body = TransactionBody {
        operation,
        ..*cluster.network.sign_payment(signer, 0, "bob", 1).get_body()
    };
    let details = PaymentDetails {
        member: ValidatorIndex(member),
        namespace: operation.get_namespace().unwrap_or_default(),
        reference: format!("ID-{index}").parse().ok(),
        ..PaymentDetails::default()
    };
    Transaction::sign_with_details(body, Some(&details), &[7; 60_000], &derive_key(signer)).unwrap()
}

fn create_freeze(account: &str, is_frozen: bool) -> Operation {
    let account = parse_account(account);
    Operation::SetFrozen { account, is_frozen }
}

/// Returns the number of settlements, and the messages of the refusals.
async fn count_settlements(
    rpc_client: &mut RpcClient,
    transactions: &[Transaction],
) -> (usize, String) {
    let (mut count, mut messages) = (0, String::new());
    for event in submit_directly(rpc_client, transactions).await.concat() {
        match event {
            Event::Settlement(_) => count += 1,
            Event::Refusal(refusal) => messages += &refusal.message,
            _ => {}
        }
    }
    (count, messages)
}

#[tokio::test(flavor = "multi_thread")]
async fn failures_that_another_bank_can_cause_use_no_quota_of_failures() {
    let cluster = Cluster::start().await;
    cluster.open_account("member-1", 1, "carol").await;
    (cluster.settle_operation("member-1", 2, create_freeze("carol", true))).await;
    let late_answer = Operation::Accept {
        payment: ReservationKey([1; 16]),
    };
    let payment_to_frozen_payee = cluster.network.sign_payment("alice", 0, "carol", 1);
    let mut indexes = 0..;
    for operation in [late_answer, payment_to_frozen_payee.get_body().operation] {
        let (mut rpc_client, mut total_count) = (cluster.connect_directly(0).await, 0);
        // The credential's burst is 280 of these.
        wait_for_value("450 transactions have failed", async || {
            let sign_next = |index| sign_large_operation(&cluster, (0, "alice"), index, operation);
            let transactions = Vec::from_iter(indexes.by_ref().take(50).map(sign_next));
            let (count, messages) = count_settlements(&mut rpc_client, &transactions).await;
            assert!(!messages.contains("do not settle"), "{operation:?}");
            total_count += count;
            (total_count >= 450).then_some(())
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_frozen_account_uses_the_quota_of_its_submitter_and_not_of_its_member() {
    let cluster = Cluster::start_with_config(NodeConfig {
        member_quota_mib_s: 1,
        ..NodeConfig::default()
    })
    .await;
    (cluster.settle_operation("member-0", 3, create_freeze("alice", true))).await;
    let void = Operation::Void {
        reason: ReasonCode::NARRATIVE,
    };
    let (mut indexes, mut sequences) = (0.., 1..);
    let mut own_client = cluster.connect_directly(0).await;
    // Each credential stores 8 MiB, and the burst of the volume quota is 10 MiB.
    for member in ["member-1", "member-2", "member-1", "member-2"] {
        let credential = cluster.issue_credential(member, &[Scope::Submit]);
        let mut rpc_client = cluster.connect_with(0, &credential).await;
        wait_for_value("the submitter's quota is exhausted", async || {
            let sign_void = |index| sign_large_operation(&cluster, (0, "alice"), index, void);
            let voids = Vec::from_iter(indexes.by_ref().take(50).map(sign_void));
            let (_, messages) = count_settlements(&mut rpc_client, &voids).await;
            let payment = (cluster.network).sign_payment("bob", sequences.next()?, "bob", 1);
            let (_, own_messages) = count_settlements(&mut own_client, &[payment]).await;
            assert!(!own_messages.contains("member_quota"), "{own_messages}");
            messages.contains("do not settle").then_some(())
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_of_an_exempt_transaction_leave_the_allowance_to_its_member() {
    let mut cluster = Cluster::start().await;
    cluster.edit_config(0, |config| config.min_free_disk_mib = Some(1 << 40));
    cluster.restart_nodes();
    wait_for_value("the node reports its disk", async || {
        let status = cluster.client.get_status(0).await.ok()?;
        (status.refusal?.message.contains("nearly full") && status.is_current).then_some(())
    })
    .await;
    let connect_as = async |member| {
        let credential = cluster.issue_credential(member, &Scope::ALL);
        let endpoint = cluster.create_endpoint(0, Some(&credential));
        endpoint.connect().await.unwrap()
    };
    // The allowance has room for 13 of these.
    let sign_approval = |sequence| {
        let approval =
            (cluster.network).sign_operation("member-0", sequence, Operation::ApproveChange);
        Transaction::sign_body(*approval.get_body(), &[7; 9_800], &derive_key("member-0")).unwrap()
    };
    submit_directly(
        &mut connect_as("member-1").await,
        &vec![sign_approval(3); 20],
    )
    .await;
    wait_for_settlement(&mut connect_as("member-0").await, sign_approval(4)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_freeze_that_is_screened_twice_is_no_copy_of_itself() {
    let cluster = Cluster::start_with_config(NodeConfig {
        member_quota_mib_s: 1,
        ..NodeConfig::default()
    })
    .await;
    // Without a read scope, a transaction is screened before and after its verification.
    let credential = cluster.issue_credential("member-0", &[Scope::Submit]);
    let mut rpc_client = cluster.connect_with(0, &credential).await;
    let mut sequences = 3..;
    let forgery = forge_signature(&cluster.network.sign_payment("alice", 1, "bob", 1));
    let mut stream = Vec::new();
    for _ in 0..10 {
        stream.extend(vec![forgery.clone(); 150]);
        let sequence = sequences.next().unwrap();
        let freeze =
            (cluster.network).sign_operation("member-0", sequence, create_freeze("bob", true));
        stream.push(freeze);
    }
    let mut own_client = cluster.connect_directly(0).await;
    wait_for_value("the member exceeds its volume", async || {
        let sign_payment = |sequence| sign_large_payment(&cluster, "alice", sequence, 1);
        let payments = Vec::from_iter(sequences.by_ref().take(150).map(sign_payment));
        find_refusal(&mut own_client, &payments, "exceeds member_quota_mib_s").await
    })
    .await;
    let answers = submit_directly(&mut rpc_client, &stream).await;
    for events in answers.iter().skip(150).step_by(151) {
        let is_over_quota =
            matches!(&events[0], Event::Refusal(refusal) if refusal.message.contains("quota"));
        assert!(!is_over_quota, "{events:?}");
    }
}
