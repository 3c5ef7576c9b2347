//! Clients that pay, resend and read through the real client library.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rand::{random, random_bool, random_range};
use tracing::info;
use vatrena_bench::{
    identity::{format_account_id, get_currency},
    random::Stream,
};
use vatrena_client::{Client, ClientOptions, SubmitError};
use vatrena_payments::{Attempt, Decision, Payment, Transfer};
use vatrena_sender::{SendError, Sender};
use vatrena_simulated_kernel::{ProcessId, spawn_process};
use vatrena_types::{
    Genesis, Operation, PaymentDetails, SecretKey, SettlementReceipt, Transaction, ValidatorIndex,
};

use crate::{
    history::SharedHistory,
    network::{
        ACCOUNT_COUNT, INITIAL_BALANCE, PERMANENT_MEMBER_COUNT, choose_value, connect_group,
        create_runtime, get_client_host, get_key,
    },
    report::exit_with_report,
    scenarios::recovery::restart_at_recovery,
};

const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const TASKS_PER_CLIENT: usize = 3;

/// A payment that may be sent any number of times, and must move money at most once.
#[derive(Clone, Copy)]
pub struct Order {
    number: usize,
    payer: u32,
    payee: u32,
    amount: u64,
    /// Otherwise a sequence identifies it.
    has_ids: bool,
    remittance_bytes: usize,
}

impl Order {
    /// Returns the number of the order for which `transaction` was signed.
    pub fn parse_number(transaction: &Transaction) -> Option<usize> {
        let body = transaction.get_body();
        match transaction
            .get_payment_header()
            .and_then(|header| header.reference.as_ref())
        {
            Some(reference) => reference.as_str().parse().ok(),
            None => {
                matches!(body.operation, Operation::Pay { .. }).then(|| body.sequence as usize - 1)
            }
        }
    }

    fn build_payment(&self) -> Result<Payment> {
        let transfer = Transfer {
            payer: format_account_id(self.payer),
            payee: format_account_id(self.payee),
            currency: get_currency(),
            amount: self.amount,
        };
        let details = PaymentDetails {
            member: ValidatorIndex::from_usize(self.payer as usize % PERMANENT_MEMBER_COUNT),
            ..PaymentDetails::default()
        };
        let mut payment = Payment::new(transfer, details, &self.generate_remittance());
        if self.has_ids {
            payment.details.uetr =
                Some(format!("00000000-0000-4000-8000-{:012}", self.number).parse()?);
            payment.details.reference = Some(self.number.to_string().parse()?);
        } else {
            payment.sequence = Some(self.number as u64 + 1);
        }
        Ok(payment)
    }

    /// Compression leaves most of its size.
    fn generate_remittance(&self) -> String {
        let blocks = (0u64..).map(|index| {
            vatrena_types::Digest::hash_value("remittance", &(self.number as u64, index))
        });
        let bytes = blocks
            .flat_map(|digest| digest.0)
            .take(self.remittance_bytes);
        bytes.map(|byte| char::from(byte & 0x7f)).collect()
    }

    fn get_payer_key(&self) -> SecretKey {
        get_key(Stream::AccountKey, self.payer as usize)
    }
}

struct Workload {
    client: Client,
    sender: Sender,
    history: SharedHistory,
    max_remittance_bytes: usize,
}

/// Starts a client that knows only `genesis`, and runs until its process is killed.
pub fn spawn_client(index: usize, genesis: &Genesis, history: &SharedHistory) -> ProcessId {
    let (genesis, history) = (genesis.clone(), history.clone());
    spawn_process(get_client_host(index), move |_| {
        let result = create_runtime().block_on(restart_at_recovery(&genesis, async |genesis| {
            let options = ClientOptions {
                timeout: CALL_TIMEOUT,
                ..ClientOptions::default()
            };
            let client = connect_group(genesis).create_client(options);
            let workload = Workload {
                sender: Sender::new(client.clone()),
                client,
                history: history.clone(),
                // Large payments fill segments and evict batches from the cache.
                max_remittance_bytes: choose_value(&[100, 60_000]),
            };
            futures_util::future::try_join_all((0..TASKS_PER_CLIENT).map(|_| workload.run_task()))
                .await
        }));
        exit_with_report(result.map(drop));
    })
}

impl Workload {
    /// Returns only if an answer is wrong. A call may always fail or time out.
    async fn run_task(&self) -> Result<()> {
        loop {
            tokio::time::sleep(Duration::from_millis(random_range(0..1_000))).await;
            match (random_range(0..10), self.choose_earlier_order()) {
                (0..2, Some(order)) => self.send_order(order).await?,
                (2..4, Some(order)) => self.look_up_order(order).await?,
                (4, _) => self.read_balance().await?,
                (5, _) => self.read_head().await?,
                _ => self.send_order(self.create_order()).await?,
            }
        }
    }

    fn create_order(&self) -> Order {
        let (mut history, payer) = (self.history.lock(), random_range(0..ACCOUNT_COUNT));
        let order = Order {
            number: history.orders.len(),
            payer,
            payee: (payer + random_range(1..ACCOUNT_COUNT)) % ACCOUNT_COUNT,
            amount: random_range(1..INITIAL_BALANCE as u64 / 3),
            has_ids: random_bool(0.8)
                && self
                    .client
                    .get_group()
                    .get_genesis()
                    .get_rules()
                    .has_payment_ids(),
            remittance_bytes: random_range(0..self.max_remittance_bytes),
        };
        history.orders.push(order);
        order
    }

    fn choose_earlier_order(&self) -> Option<Order> {
        let history = self.history.lock();
        let recent_orders = history
            .orders
            .rchunks(choose_value(&[5, usize::MAX]))
            .next()?;
        // This client may not know of the activation yet.
        let rules = self.client.get_group().get_genesis().get_rules();
        Some(choose_value(recent_orders)).filter(|order| !order.has_ids || rules.has_payment_ids())
    }

    fn record_settlement(&self, order: Order, receipt: &SettlementReceipt) {
        let mut history = self.history.lock();
        history.settled_height = history.settled_height.max(receipt.proof.header.height);
        if receipt.proof.outcome.consumes_sequence() {
            history.executed_orders.insert(order.number);
        }
        history.settlements.push(receipt.clone());
    }

    fn record_decision(&self, order: Order, result: Result<Decision, SendError>) -> Result<()> {
        match result {
            Ok(decision) => {
                decision
                    .receipt
                    .iter()
                    .for_each(|receipt| self.record_settlement(order, receipt));
                self.history
                    .lock()
                    .statuses
                    .push((order.number, decision.status));
            }
            Err(SendError::Submit(
                error @ (SubmitError::Invalid(_) | SubmitError::AccessDenied(_)),
            )) => bail!("order {} was refused: {error}", order.number),
            Err(error) => info!(order.number, %error, "a payment has no status"),
        }
        Ok(())
    }

    async fn send_order(&self, order: Order) -> Result<()> {
        let (payment, key) = (order.build_payment()?, order.get_payer_key());
        let result = match random_range(0..10) {
            0..3 => return self.commit_order(order).await,
            3 if order.has_ids => self.sender.cancel_payment(&payment, &key).await,
            4 if order.has_ids => {
                let deadline_ms = self.client.get_ledger_time_ms() + random_range(100..1_000);
                self.sender
                    .send_with_deadline(&payment, &key, deadline_ms)
                    .await
            }
            _ => self.sender.send_payment(&payment, &key).await,
        };
        self.record_decision(order, result)
    }

    /// Waits only for the commit receipt, from which on the payment must not be lost.
    async fn commit_order(&self, order: Order) -> Result<()> {
        let attempt = Attempt {
            chain_id: self.client.get_group().get_committee().get_chain_id(),
            expires_at_ms: self.sender.compute_default_expiry_ms(),
            nonce: random(),
        };
        let transaction = order
            .build_payment()?
            .sign_payment(attempt, &order.get_payer_key())?;
        if let Ok(committed) = self.client.submit(transaction).wait_for_commit().await {
            self.history.lock().commits.push(committed.clone());
        }
        Ok(())
    }

    async fn look_up_order(&self, order: Order) -> Result<()> {
        let was_executed = self.history.lock().executed_orders.contains(&order.number);
        match self
            .sender
            .look_up_payment(&order.build_payment()?, None::<&SecretKey>)
            .await
            .transpose()
        {
            Some(result) => self.record_decision(order, result)?,
            None => ensure!(
                !was_executed,
                "order {} is proven absent after a client had its receipt",
                order.number
            ),
        }
        Ok(())
    }

    async fn read_balance(&self) -> Result<()> {
        let account = format_account_id(random_range(0..ACCOUNT_COUNT));
        let settled_height = self.history.lock().settled_height;
        match self.client.get_account(account).await {
            Ok(Some(proof)) => self.history.lock().balances.push((proof, settled_height)),
            Ok(None) => bail!("account {account} is proven absent"),
            Err(_) => {}
        }
        Ok(())
    }

    async fn read_head(&self) -> Result<()> {
        let settled_height = self.history.lock().settled_height;
        if let Ok(height) = self.client.get_head_height().await {
            ensure!(
                height >= settled_height.0,
                "the head is {height} after a receipt of block {settled_height}"
            );
        }
        Ok(())
    }
}
