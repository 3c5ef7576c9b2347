//! Work is charged before it is done, and only to the party that caused it.

use std::time::{Duration, Instant};

use futures_util::stream;
use tonic::Code;
use vatrena_client::{
    Scope,
    proto::{
        GetHeadRequest, GetStatusRequest, RefusalCause, SubmitRequest, submit_response::Event,
    },
};
use vatrena_node::config::NodeConfig;
use vatrena_types::{
    Operation, Outcome, Transaction, TransactionBody,
    testing::{derive_key, parse_account},
};

use crate::{
    cluster::{Cluster, VALIDATOR_COUNT, submit_directly, wait_for_value},
    quotas::{forge_signature, sign_large_payment},
};

fn count_refusals(answers: &[Vec<Event>], text: &str) -> usize {
    let has_text =
        |event: &&Event| matches!(event, Event::Refusal(refusal) if refusal.message.contains(text));
    answers.iter().flatten().filter(has_text).count()
}

/// Starts a cluster whose validator 0 is below `min_free_disk_mib`.
async fn start_with_full_disk() -> Cluster {
    let mut cluster = Cluster::start().await;
    cluster.edit_config(0, |config| config.min_free_disk_mib = Some(1 << 40));
    cluster.restart_nodes();
    wait_for_value("the node reports its disk", async || {
        let status = cluster.client.get_status(0).await.ok()?;
        (status.refusal?.message.contains("nearly full") && status.is_current).then_some(())
    })
    .await;
    for index in 1..VALIDATOR_COUNT as u16 {
        cluster.wait_for_validator(index).await;
    }
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn a_burst_of_invalid_signatures_is_verified_only_within_the_quota() {
    let cluster = Cluster::start().await;
    let forgery = forge_signature(&cluster.network.sign_payment("alice", 1, "bob", 1));
    let (mut rpc_client, started_at) = (cluster.connect_directly(0).await, Instant::now());
    let answers = submit_directly(&mut rpc_client, &vec![forgery; 13_500]).await;
    let is_verified = |event: &&Event| matches!(event, Event::Refusal(refusal) if refusal.cause() == RefusalCause::InvalidSignature);
    let verified_count = answers.iter().flatten().filter(is_verified).count();
    // The member's burst, and the credential's rate.
    let max_count = 1_000 + started_at.elapsed().as_millis() as usize / 4;
    assert!(
        (1..=max_count).contains(&verified_count),
        "verified_count is {verified_count}, expected at most {max_count}"
    );
}

/// A submitter cannot prevent another validator from ordering a copy first.
#[tokio::test(flavor = "multi_thread")]
async fn payments_whose_copies_settle_first_do_not_exhaust_the_quota_of_failures() {
    let cluster = Cluster::start().await;
    let mut rpc_client = cluster.connect_directly(0).await;
    for round in 0..50u64 {
        let sign_copies = |index: u64| {
            let payment = sign_large_payment(&cluster, "alice", 10 * round + index, 1);
            [payment.clone(), payment]
        };
        let payments: Vec<_> = (0..10).flat_map(sign_copies).collect();
        let answers = submit_directly(&mut rpc_client, &payments).await;
        assert_eq!(count_refusals(&answers, "quota"), 0, "round {round}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lookups_for_forgeries_delay_no_later_settlement() {
    const HISTORY_COUNT: u64 = 16_000;
    const FORGERY_COUNT: usize = 6_000;
    let cluster = Cluster::start_with_config(NodeConfig {
        batch_cache_mib: 1,
        ..NodeConfig::default()
    })
    .await;
    let mut rpc_client = cluster.connect_directly(1).await;
    let sign_payment = |sequence| cluster.network.sign_payment("alice", sequence, "bob", 1);
    let history: Vec<_> = (0..HISTORY_COUNT).map(sign_payment).collect();
    for payments in history.chunks(250) {
        submit_directly(&mut rpc_client, payments).await;
    }
    let sign_forgery = |payment: &Transaction| {
        let (key, mut body) = (derive_key("mallory"), *payment.get_body());
        body.key = key.get_public_key();
        let forgery = Transaction::sign_body(body, &[], &key).unwrap();
        SubmitRequest {
            tag: 0,
            transaction: forgery.get_bytes().clone(),
        }
    };
    // Successive lookups need different batches, which together exceed the cache.
    let select_payment = |index| &history[index * 251 % history.len()];
    let forgeries: Vec<_> = ((0..FORGERY_COUNT).map(select_payment).map(sign_forgery)).collect();
    let (mut rpc_client, mut sequences) = (cluster.connect_directly(0).await, HISTORY_COUNT..);
    // On a loaded machine the lookups can end before the payment is ordered, so each member has attempts.
    for member in ["member-1", "member-2"].repeat(4) {
        let credential = cluster.issue_credential(member, &[Scope::Submit]);
        let requests = stream::iter(forgeries.clone());
        let mut sender = cluster.connect_with(0, &credential).await;
        let mut responses = sender.submit(requests).await.unwrap().into_inner();
        let mut read_event = async || responses.message().await.unwrap()?.event;
        let mut decided_count = 0;
        while decided_count < FORGERY_COUNT {
            let event = read_event().await.unwrap();
            decided_count += usize::from(matches!(event, Event::Commit(_) | Event::Refusal(_)));
        }
        let read_outcomes = async {
            while let Some(event) = read_event().await {
                if let Event::NonFinalOutcome(code) = event {
                    assert_eq!(code, u32::from(Outcome::WrongKey.to_code()));
                }
            }
            Instant::now()
        };
        let settle_payment = async {
            let payment = sign_payment(sequences.next().unwrap());
            let answers = submit_directly(&mut rpc_client, &[payment]).await;
            matches!(answers[0][..], [_, Event::Settlement(_)]).then(Instant::now)
        };
        let (answered_at, settled_at) = tokio::join!(read_outcomes, settle_payment);
        if settled_at.is_some_and(|time| time + Duration::from_millis(200) < answered_at) {
            return;
        }
    }
    panic!("each payment settled only after the lookups for earlier forgeries");
}

#[tokio::test(flavor = "multi_thread")]
async fn forged_revocations_exhaust_only_their_credentials_verifications() {
    let cluster = start_with_full_disk().await;
    let sign_revocation = |serial| {
        let operation = Operation::RevokeCredential { serial };
        (cluster.network).sign_operation("member-0", 3 + serial, operation)
    };
    let submit_with_new_credential = async |transactions: &[Transaction]| {
        let credential = cluster.issue_credential("member-0", &Scope::ALL);
        let endpoint = cluster.create_endpoint(0, Some(&credential));
        submit_directly(&mut endpoint.connect().await.unwrap(), transactions).await
    };
    // A valid revocation is refused only if the node has stopped verifying this credential's.
    let mut transactions = vec![forge_signature(&sign_revocation(0)); 500];
    transactions.extend((1..=50).map(sign_revocation));
    let answers = submit_with_new_credential(&transactions).await;
    assert!(count_refusals(&answers[500..], "nearly full") > 0);
    let answers = submit_with_new_credential(&[sign_revocation(0)]).await;
    assert!(matches!(answers[0][..], [_, Event::Settlement(_)]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_ends_the_pending_reads_of_its_credential() {
    let cluster = Cluster::start().await;
    let mut admin_client = cluster.connect_directly(0).await;
    let mut codes = Vec::new();
    // The read times out after 3 s, which a revocation can exceed on a loaded machine.
    for sequence in 3..8 {
        let credential = cluster.issue_credential("member-0", &[Scope::ReadOwn]);
        let mut rpc_client = cluster.connect_with(0, &credential).await;
        let mut status_client = rpc_client.clone();
        let revoke_credential = async {
            // The node has received the read when it answers a later call of the connection.
            status_client.get_status(GetStatusRequest {}).await.unwrap();
            let serial = credential.get_grant().serial;
            let operation = Operation::RevokeCredential { serial };
            let revocation = (cluster.network).sign_operation("member-0", sequence, operation);
            submit_directly(&mut admin_client, &[revocation]).await;
        };
        let read = rpc_client.get_head(GetHeadRequest {
            minimum_height: u64::MAX,
            ..GetHeadRequest::default()
        });
        match tokio::join!(biased; read, revoke_credential).0 {
            Err(status) if status.code() == Code::Unauthenticated => return,
            result => codes.push(result.unwrap_err().code()),
        }
    }
    panic!("the pending reads ended with {codes:?}, expected Unauthenticated");
}

/// A customer can exhaust its member's disk share through a lane that applies no quota.
#[tokio::test(flavor = "multi_thread")]
async fn a_member_without_disk_space_can_approve_changes_and_freeze_accounts() {
    let cluster = start_with_full_disk().await;
    let credential = cluster.issue_credential("member-0", &Scope::ALL);
    let endpoint = cluster.create_endpoint(0, Some(&credential));
    let mut rpc_client = endpoint.connect().await.unwrap();
    let freeze = Operation::SetFrozen {
        account: parse_account("alice"),
        is_frozen: true,
    };
    let transactions = [(3, Operation::ApproveChange), (4, freeze)].map(|(sequence, operation)| {
        (cluster.network).sign_operation("member-0", sequence, operation)
    });
    let answers = submit_directly(&mut rpc_client, &transactions).await;
    assert_eq!(count_refusals(&answers, ""), 0, "{answers:?}");

    let sign_large_approval = |sequence| {
        let body = TransactionBody {
            sequence,
            ..*transactions[0].get_body()
        };
        Transaction::sign_body(body, &[7; 60_000], &derive_key("member-0")).unwrap()
    };
    let approvals: Vec<_> = (5..15).map(sign_large_approval).collect();
    let answers = submit_directly(&mut rpc_client, &approvals).await;
    assert!(count_refusals(&answers, "") >= 7);
}
