//! P10: only a client with a member's credential submits or reads, and only within its scope.

use std::{sync::Arc, time::Duration};

use futures_util::stream;
use tonic::{Code, Status};
use vatrena_api::ApiFilter;
use vatrena_client::{
    Client, ClientGroup, ClientOptions, Credential, Grant, LogContent, Scope, SubmitError,
    proto::{
        Absence, GetAccountRequest, GetAccountResponse, GetCertificateRequest, GetHeadRequest,
        GetSettlementRequest, GetSettlementResponse, GetStatusRequest, ReadLogRequest,
        ReadLogResponse, RefusalCause, SubmitBatchesRequest, SubmitRequest, get_account_response,
        get_settlement_response, read_log_response::Item, submit_response::Event,
    },
    transport::RpcClient,
};
use vatrena_node::Hooks;
use vatrena_runtime::get_unix_time_ms;
use vatrena_types::{
    Digest, Height, Operation, Outcome, PaymentDetails, Transaction, TransactionBody,
    testing::{derive_key, parse_account},
};

use crate::cluster::{Cluster, VALIDATOR_COUNT, submit_directly, wait_for_value};

fn request_account(name: &str) -> GetAccountRequest {
    GetAccountRequest {
        name: name.to_owned(),
        ..GetAccountRequest::default()
    }
}

fn request_settlement(payer: &str, sequence: u64) -> GetSettlementRequest {
    GetSettlementRequest {
        payer: payer.to_owned(),
        sequence,
        ..GetSettlementRequest::default()
    }
}

fn request_log(content: LogContent) -> ReadLogRequest {
    ReadLogRequest {
        from_height: 1,
        content: content.into(),
        ..ReadLogRequest::default()
    }
}

async fn assert_unauthenticated(rpc_client: &mut RpcClient, expected: &str) {
    let errors = [
        rpc_client.get_status(GetStatusRequest {}).await.err(),
        rpc_client.get_head(GetHeadRequest::default()).await.err(),
        rpc_client
            .get_certificate(GetCertificateRequest::default())
            .await
            .err(),
        rpc_client.get_account(request_account("alice")).await.err(),
        rpc_client
            .get_settlement(request_settlement("member-0", 1))
            .await
            .err(),
        rpc_client
            .read_log(request_log(LogContent::Headers))
            .await
            .err(),
        rpc_client.submit(stream::empty()).await.err(),
    ];
    for error in errors {
        let status = error.expect("the call fails");
        assert_eq!(status.code(), Code::Unauthenticated, "{status}");
        assert!(status.message().contains(expected), "{status}");
    }
}

#[tokio::test]
async fn a_stranger_can_make_no_call() {
    let cluster = Cluster::start().await;
    cluster.wait_for_validator(0).await;
    let grant = Grant::create_unrestricted(
        cluster.network.committee.get_chain_id(),
        parse_account("member-0"),
    );
    let sign_grant =
        |grant: Grant, signer| Some(Credential::issue_in_memory(grant, &[derive_key(signer)]));
    let member = parse_account("alice");
    for (credential, expected) in [
        (None, "no credential"),
        (sign_grant(grant.clone(), "member-1"), "not signed by"),
        (sign_grant(grant.clone(), "validator-0"), "not signed by"),
        (
            sign_grant(
                Grant {
                    member,
                    ..grant.clone()
                },
                "alice",
            ),
            "not a member",
        ),
        (
            sign_grant(
                Grant {
                    chain_id: Digest::ZERO,
                    ..grant.clone()
                },
                "member-0",
            ),
            "is for network",
        ),
        (
            sign_grant(
                Grant {
                    expires_at_ms: 1,
                    ..grant.clone()
                },
                "member-0",
            ),
            "expired",
        ),
    ] {
        let endpoint = cluster.create_endpoint(0, credential.as_ref());
        assert_unauthenticated(&mut endpoint.connect().await.unwrap(), expected).await;
    }
    assert_eq!(
        cluster.get_report(0).call_counts["GetAccount"]["Unauthenticated"],
        6
    );

    let stranger =
        ClientGroup::new(&cluster.network.genesis).create_client(ClientOptions::default());
    assert!(
        stranger
            .get_account(member)
            .await
            .unwrap_err()
            .is_access_denied()
    );
    let error = stranger
        .read_log(1, LogContent::Outcomes)
        .read_block()
        .await
        .unwrap_err();
    assert!(error.is_access_denied(), "{error}");
    let mut submission = stranger.submit(cluster.network.sign_payment("alice", 1, "bob", 1));
    let error = submission.wait_for_settlement().await.unwrap_err();
    assert!(matches!(error, SubmitError::AccessDenied(_)), "{error}");
    assert_eq!(cluster.count_stored_transactions("alice").await, 0);
}

/// Adds `carol` at `member-1`, with payments 1 to `bob`, 2 to `carol`, and a rejected 3 to `carol`.
pub async fn start_with_two_banks() -> Cluster {
    let cluster = Cluster::start().await;
    cluster.open_account("member-1", 1, "carol").await;
    for (sequence, payee, amount) in [(1, "bob", 11), (2, "carol", 22), (3, "carol", 1 << 40)] {
        cluster
            .settle_transaction(
                cluster
                    .network
                    .sign_payment("alice", sequence, payee, amount),
            )
            .await;
    }
    cluster
}

/// Returns the payer and sequence of every transaction in the log that `client` can read.
async fn list_visible_transactions(client: &Client, last_height: Height) -> Vec<String> {
    let (mut reader, mut names) = (client.read_scoped_log(1, LogContent::Outcomes), Vec::new());
    while reader.get_next_height() <= last_height {
        let block = reader.read_block().await.unwrap();
        let bodies = block
            .iter_results()
            .filter(|(_, outcome)| outcome.consumes_sequence())
            .map(|(transaction, _)| transaction.get_body());
        names.extend(bodies.map(|body| format!("{} {}", body.payer, body.sequence)));
    }
    names
}

#[track_caller]
fn describe_denial(status: Status, subject: &str) -> String {
    assert_eq!(status.code(), Code::PermissionDenied, "{status}");
    status.message().replace(subject, "SUBJECT")
}

#[tokio::test]
async fn a_scoped_reader_sees_its_own_member_and_learns_nothing_of_others() {
    let cluster = start_with_two_banks().await;
    let credential = cluster.issue_credential("member-1", &[Scope::ReadOwn]);
    let client = cluster.create_client(&credential);
    client.raise_high_water_mark(cluster.client.get_high_water_mark());
    let [alice, carol] = ["alice", "carol"].map(parse_account);
    assert_eq!(
        client
            .get_account(carol)
            .await
            .unwrap()
            .unwrap()
            .account
            .balance,
        22
    );
    assert!(client.get_settlement(alice, 2).await.unwrap().is_some());
    assert!(client.get_settlement(carol, 1).await.unwrap().is_none());
    let last_height = client.get_head_height().await.unwrap();
    assert_eq!(
        list_visible_transactions(&client, Height(last_height)).await,
        ["member-1 1", "alice 2"]
    );
    assert_eq!(
        list_visible_transactions(&cluster.client, Height(last_height))
            .await
            .len(),
        7
    );
    let mut submission = client.submit(cluster.network.sign_payment("carol", 1, "bob", 1));
    let error = submission.wait_for_settlement().await.unwrap_err();
    assert!(
        error.to_string().contains("lacks the scope submit"),
        "{error}"
    );

    let mut rpc_client = cluster.connect_with(0, &credential).await;
    let mut denials = Vec::new();
    for name in ["alice", "issuer-eur", "nobody"] {
        let status = rpc_client
            .get_account(request_account(name))
            .await
            .unwrap_err();
        denials.push(describe_denial(status, &format!("account {name}")));
    }
    for (payer, sequence) in [
        ("alice", 1),
        ("alice", 3),
        ("alice", 4),
        ("nobody", 1),
        ("member-0", 1),
    ] {
        let status = rpc_client
            .get_settlement(request_settlement(payer, sequence))
            .await
            .unwrap_err();
        denials.push(describe_denial(
            status,
            &format!("sequence {sequence} of {payer}"),
        ));
    }
    let request = GetAccountRequest {
        with_sequences: true,
        ..request_account("member-0")
    };
    denials.push(describe_denial(
        rpc_client.get_account(request).await.unwrap_err(),
        "account member-0",
    ));
    for content in [LogContent::Transactions, LogContent::Outcomes] {
        let status = rpc_client.read_log(request_log(content)).await.unwrap_err();
        denials.push(describe_denial(status, "the whole log"));
    }
    denials.dedup();
    assert_eq!(
        denials,
        ["a credential of member-1 with scope read-own cannot read SUBJECT"]
    );
}

/// Ends each block's settlements before the first, and reports every lookup as absent.
struct SettlementOmitter;

fn create_absence() -> Absence {
    Absence {
        height: u64::MAX,
        timestamp_ms: get_unix_time_ms(),
        ..Absence::default()
    }
}

impl ApiFilter for SettlementOmitter {
    fn filter_settlement(
        &self,
        _: &GetSettlementRequest,
        result: &mut Result<GetSettlementResponse, Status>,
    ) {
        *result = Ok(GetSettlementResponse {
            result: Some(get_settlement_response::Result::Absence(create_absence())),
        });
    }

    fn filter_account(
        &self,
        _: &GetAccountRequest,
        result: &mut Result<GetAccountResponse, Status>,
    ) {
        *result = Ok(GetAccountResponse {
            result: Some(get_account_response::Result::Absence(create_absence())),
        });
    }

    fn filter_log_response(&self, response: &mut ReadLogResponse) {
        if let Some(item @ Item::Settlement(_)) = &mut response.item {
            *item = Item::EndOfSettlements(Default::default());
        }
    }
}

#[tokio::test]
async fn a_byzantine_validator_cannot_hide_a_payment_from_a_scoped_reader() {
    let mut cluster = start_with_two_banks().await;
    cluster.nodes.pop().unwrap().stop_threads().unwrap();
    cluster.start_next_node_with(Hooks {
        api_filter: Some(Arc::new(SettlementOmitter)),
        ..Hooks::default()
    });
    let byzantine_index = VALIDATOR_COUNT as u16 - 1;
    cluster.wait_for_validator(byzantine_index).await;
    let settled = cluster
        .client
        .get_settlement(parse_account("alice"), 2)
        .await
        .unwrap()
        .unwrap();
    let credential = cluster.issue_credential("member-1", &[Scope::ReadOwn]);
    let client = cluster
        .create_client(&credential)
        .get_group()
        .create_client(ClientOptions {
            preferred_validator: Some(byzantine_index),
            ..ClientOptions::default()
        });
    let block = client
        .read_log(settled.get_height(), LogContent::Settlements)
        .read_block()
        .await
        .unwrap();
    assert_eq!(
        block.settlements.is_empty(),
        block.validator_index == byzantine_index
    );
    let mut reader = client.read_scoped_log(settled.get_height(), LogContent::Outcomes);
    // Two validators' certificates of one statement may have different signers.
    let settlements = reader.read_block().await.unwrap().settlements;
    let contents = settlements
        .into_iter()
        .map(|receipt| (receipt.transaction, receipt.proof));
    assert_eq!(
        Vec::from_iter(contents),
        [(settled.receipt.transaction, settled.receipt.proof)]
    );
}

#[tokio::test]
async fn a_single_listed_node_cannot_deny_or_omit_a_payment() {
    let mut cluster = start_with_two_banks().await;
    cluster.nodes.pop().unwrap().stop_threads().unwrap();
    cluster.start_next_node_with(Hooks {
        api_filter: Some(Arc::new(SettlementOmitter)),
        ..Hooks::default()
    });
    cluster.wait_for_validator(VALIDATOR_COUNT as u16 - 1).await;
    let listed = cluster.network.genesis.validators.last().unwrap();
    let create_client = |genesis, timeout| {
        ClientGroup::with_nodes(genesis, &[(listed.key, &listed.api_address)])
            .with_credential(cluster.issue_credential("member-1", &[Scope::ReadOwn]))
            .create_client(ClientOptions {
                timeout,
                high_water_mark: cluster.client.get_high_water_mark(),
                ..ClientOptions::default()
            })
    };
    let client = create_client(&cluster.network.genesis, ClientOptions::default().timeout);
    let last_height = Height(client.get_head_height().await.unwrap());
    assert_eq!(
        list_visible_transactions(&client, last_height).await,
        ["member-1 1", "alice 2"]
    );

    let mut genesis = cluster.network.genesis.clone();
    let closed_address = format!("127.0.0.1:{}", vatrena_testkit::reserve_ports(1));
    for validator in &mut genesis.validators[..VALIDATOR_COUNT - 1] {
        validator.api_address = closed_address.clone();
    }
    let client = create_client(&genesis, Duration::from_secs(1));
    let [alice, carol] = ["alice", "carol"].map(parse_account);
    wait_for_value("the errors name the cause", async || {
        let errors = [
            client.get_settlement(alice, 2).await.unwrap_err(),
            client.get_account(carol).await.unwrap_err(),
        ];
        let is_invalid = |error: &_| ToString::to_string(error).contains("invalid answer");
        errors.iter().all(is_invalid).then_some(())
    })
    .await;
    let mut reader = client.read_scoped_log(1, LogContent::Outcomes);
    assert!(reader.read_block().await.is_err());
}

#[tokio::test]
async fn a_submitter_learns_only_the_outcomes_of_what_it_submits() {
    let cluster = start_with_two_banks().await;
    let credential = cluster.issue_credential("member-1", &[Scope::Submit]);
    let mut rpc_client = cluster.connect_with(0, &credential).await;
    let payment = cluster.network.sign_payment("carol", 1, "bob", 1);
    let mut submission = cluster.create_client(&credential).submit(payment.clone());
    assert_eq!(
        submission
            .wait_for_settlement()
            .await
            .unwrap()
            .get_outcome(),
        Outcome::Settled
    );
    let name_submission = |request, id: Digest| GetSettlementRequest {
        transaction_id: id.0.to_vec().into(),
        ..request
    };
    let request = GetSettlementRequest {
        minimum_height: submission.wait_for_settlement().await.unwrap().get_height(),
        ..request_settlement("carol", 1)
    };
    rpc_client
        .get_settlement(name_submission(request.clone(), payment.get_id()))
        .await
        .unwrap();
    for error in [
        rpc_client.get_settlement(request.clone()).await.err(),
        rpc_client
            .get_settlement(name_submission(request, Digest::ZERO))
            .await
            .err(),
        rpc_client
            .get_settlement(name_submission(
                request_settlement("alice", 9),
                Digest::ZERO,
            ))
            .await
            .err(),
        rpc_client.get_account(request_account("carol")).await.err(),
        rpc_client
            .read_log(request_log(LogContent::Settlements))
            .await
            .err(),
    ] {
        assert_eq!(
            error.map(|status| status.code()),
            Some(Code::PermissionDenied)
        );
    }

    // Only the payer's signature shows that a sequence is unused.
    let unsent = cluster.network.sign_payment("carol", 2, "bob", 1);
    let sign_with = |key, signer| {
        let body = TransactionBody {
            key,
            ..*unsent.get_body()
        };
        Transaction::sign_body(body, &[], &derive_key(signer)).unwrap()
    };
    for (sequence, transaction, is_answered) in [
        (2, unsent.clone(), true),
        (3, unsent.clone(), false),
        (2, sign_with(unsent.get_body().key, "mallory"), false),
        (
            2,
            sign_with(derive_key("mallory").get_public_key(), "mallory"),
            false,
        ),
    ] {
        let request = GetSettlementRequest {
            transaction: transaction.get_bytes().clone(),
            ..name_submission(request_settlement("carol", sequence), transaction.get_id())
        };
        let result = rpc_client.get_settlement(request).await;
        let expected = (!is_answered).then_some(Code::PermissionDenied);
        assert_eq!(result.err().map(|status| status.code()), expected);
    }
    let wrong_key = sign_with(derive_key("mallory").get_public_key(), "mallory");
    let mut submission = cluster.create_client(&credential).submit(wrong_key);
    let error = submission.wait_for_settlement().await.unwrap_err();
    assert!(error.to_string().contains("wrong_key"), "{error}");
    // Expired copies: of a settled payment, and of one that was never sent.
    for (transaction, is_settled) in [(&payment, true), (&unsent, false)] {
        let body = TransactionBody {
            expires_at_ms: 1,
            ..*transaction.get_body()
        };
        let copy = Transaction::sign_body(body, &[], &derive_key("carol")).unwrap();
        let mut submission = cluster.create_client(&credential).submit(copy);
        match submission.wait_for_final_outcome().await {
            Ok(settled) => assert!(is_settled && settled.get_transaction() == transaction),
            Err(error) => assert!(
                !is_settled
                    && matches!(
                        error,
                        vatrena_client::SubmitError::NoEffect {
                            is_expired: true,
                            ..
                        }
                    ),
                "{error}"
            ),
        }
    }

    // Signed with the submitter's own key: a used sequence, an unused one and an unknown payer.
    let probes = [("alice", 1), ("alice", 9), ("nobody", 1)].map(|(payer, sequence)| {
        let body = TransactionBody {
            payer: parse_account(payer),
            sequence,
            ..*payment.get_body()
        };
        Transaction::sign_body(body, &[], &derive_key("carol")).unwrap()
    });
    for events in submit_directly(&mut rpc_client, &probes).await {
        let expected = u32::from(Outcome::WrongKey.to_code());
        assert!(
            matches!(events[..], [Event::Commit(_), Event::NonFinalOutcome(code)] if code == expected),
            "{events:?}"
        );
    }
}

/// Opens a log stream and a Submit stream. The returned future waits until they end with `expected`.
async fn open_streams(
    mut rpc_client: RpcClient,
    expected: &'static str,
) -> impl Future<Output = ()> {
    let mut log = rpc_client
        .read_log(request_log(LogContent::Outcomes))
        .await
        .unwrap()
        .into_inner();
    let mut answers = rpc_client
        .submit(stream::pending())
        .await
        .unwrap()
        .into_inner();
    async move {
        let log_status = wait_for_value("the log ends", async || log.message().await.err()).await;
        let status = wait_for_value("Submit ends", async || answers.message().await.err()).await;
        for status in [log_status, status] {
            assert!(status.message().contains(expected), "{status}");
        }
        assert_unauthenticated(&mut rpc_client, expected).await;
    }
}

#[tokio::test]
async fn a_revocation_ends_open_streams_on_every_node_and_survives_a_lost_disk() {
    let mut cluster = Cluster::start().await;
    let [revoked, kept] = [(); 2].map(|()| cluster.issue_credential("member-1", &Scope::ALL));
    let mut endings = Vec::new();
    for index in 0..VALIDATOR_COUNT as u16 {
        endings
            .push(open_streams(cluster.connect_with(index, &revoked).await, "has revoked").await);
    }
    // A member can revoke only its own credentials.
    let started_at = std::time::Instant::now();
    let revocations = [("member-2", &kept), ("member-1", &revoked)].map(|(member, credential)| {
        let serial = credential.get_grant().serial;
        cluster.settle_operation(member, 1, Operation::RevokeCredential { serial })
    });
    futures_util::future::join_all(revocations).await;
    let delay = vatrena_client::get_revocation_delay(&cluster.network.genesis.parameters);
    assert!(started_at.elapsed() >= delay);
    futures_util::future::join_all(endings).await;
    let alice = parse_account("alice");
    assert!(
        cluster
            .create_client(&kept)
            .get_account(alice)
            .await
            .unwrap()
            .is_some()
    );

    cluster.nodes.pop().unwrap().stop_threads().unwrap();
    cluster.start_next_node(false);
    let index = VALIDATOR_COUNT as u16 - 1;
    let mut rpc_client = cluster.connect_after_transfer(index, &revoked).await;
    wait_for_value("the node has caught up", async || {
        let status = rpc_client
            .get_account(request_account("alice"))
            .await
            .unwrap_err();
        (status.code() == Code::Unauthenticated).then_some(())
    })
    .await;
}

#[tokio::test]
async fn expiry_and_key_rotation_end_a_credential_unless_the_new_key_signed_it() {
    let cluster = Cluster::start().await;
    let grant = Grant::create_unrestricted(
        cluster.network.committee.get_chain_id(),
        parse_account("member-1"),
    );
    let keys = ["member-1", "next"].map(derive_key);
    let [old, both] =
        [1, 2].map(|count| Credential::issue_in_memory(grant.clone(), &keys[..count]));
    let rotation_ending = open_streams(cluster.connect_with(0, &old).await, "not signed by").await;
    let mut surviving_client = cluster.connect_with(0, &both).await;
    let expires_at_ms = get_unix_time_ms() + 5_000;
    let expiring = Credential::issue_in_memory(
        Grant {
            expires_at_ms,
            ..grant.clone()
        },
        &keys,
    );
    let expiry_ending = open_streams(cluster.connect_with(0, &expiring).await, "expired").await;

    // The transaction that invalidates its own credential still gets its answers.
    let operation = Operation::RotateKey {
        account: grant.member,
        key: keys[1].get_public_key(),
    };
    let rotation = cluster.network.sign_operation("member-1", 1, operation);
    let mut submission = cluster.create_client(&old).submit(rotation);
    assert_eq!(
        submission
            .wait_for_settlement()
            .await
            .unwrap()
            .get_outcome(),
        Outcome::Settled
    );
    tokio::join!(rotation_ending, expiry_ending);
    surviving_client
        .get_account(request_account("alice"))
        .await
        .unwrap();
}

#[tokio::test]
async fn a_submitter_does_not_read_another_payers_payment_by_reusing_its_reference() {
    let cluster = Cluster::start().await;
    let details = PaymentDetails {
        reference: Some("INV-17".parse().unwrap()),
        ..PaymentDetails::default()
    };
    let sign_payment = |payer, payee, amount| {
        let payment = cluster.network.sign_payment(payer, 0, payee, amount);
        Transaction::sign_with_details(*payment.get_body(), Some(&details), &[], &derive_key(payer))
            .unwrap()
    };
    let first = sign_payment("alice", "bob", 7);
    cluster.settle_transaction(first.clone()).await;
    let submit_with = async |scopes: &[Scope], transaction| {
        let credential = cluster.issue_credential("member-0", scopes);
        let mut submission = cluster.create_client(&credential).submit(transaction);
        let result = submission.wait_for_settlement().await;
        result.map(|settled| settled.receipt.transaction.clone())
    };
    for index in 0..VALIDATOR_COUNT as u16 {
        cluster.wait_for_validator(index).await;
    }

    let other = sign_payment("bob", "alice", 1);
    let credential = cluster.issue_credential("member-0", &[Scope::Submit]);
    let mut submission = cluster.create_client(&credential).submit(other.clone());
    let settled = submission.wait_for_settlement().await.unwrap();
    assert!(
        settled.get_outcome().is_duplicate() && settled.holders.is_empty(),
        "{settled:?}"
    );
    let result = submit_with(&[Scope::Submit, Scope::ReadOwn], other).await;
    assert_eq!(result.unwrap(), first);
    let result = submit_with(&[Scope::Submit], sign_payment("alice", "bob", 8)).await;
    assert_eq!(result.unwrap(), first);
}

#[tokio::test]
async fn every_request_of_a_batch_needs_the_scope_submit() {
    const REQUEST_COUNT: u64 = 3;
    let cluster = Cluster::start().await;
    let credential = cluster.issue_credential("member-0", &[Scope::ReadAll]);
    let mut rpc_client = cluster.connect_with(0, &credential).await;
    let create_request = |tag| SubmitRequest {
        tag,
        transaction: (cluster
            .network
            .sign_payment("alice", tag, "bob", 1)
            .get_bytes())
        .clone(),
    };
    let requests = (1..=REQUEST_COUNT).map(create_request).collect();
    let call = rpc_client.submit_batches(stream::iter([SubmitBatchesRequest { requests }]));
    let (mut batches, mut refused_tags) = (call.await.unwrap().into_inner(), Vec::new());
    while let Some(batch) = batches.message().await.unwrap() {
        for response in batch.responses {
            match response.event.unwrap() {
                Event::ExpectedDelayMs(_) => {}
                Event::Refusal(refusal) if refusal.cause() == RefusalCause::NotPermitted => {
                    refused_tags.push(response.tag);
                }
                event => panic!("unexpected answer {event:?}"),
            }
        }
    }
    assert_eq!(refused_tags, Vec::from_iter(1..=REQUEST_COUNT));
}
