//! The gRPC methods.

use std::{fmt::Display, sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::stream::BoxStream;
use tokio::{
    sync::{Semaphore, watch},
    time::timeout,
};
use tonic::{Request, Response, Status, Streaming};
use vatrena_client::proto::{self, ledger_server::Ledger};
use vatrena_types::{AccountId, encode};

use crate::{
    ApiFilter, ApiState, log_stream, session::Session, settlements::encode_settlement,
    submit_stream::SubmitStream,
};

/// How long a read waits for its `minimum_height`.
const HEIGHT_TIMEOUT: Duration = Duration::from_secs(3);

/// Per connection, since each stream has a fair share and buffers of its own.
const MAX_SUBMIT_STREAMS: usize = 4;

/// The service of one connection.
pub(crate) struct LedgerService {
    api: Arc<ApiState>,
    shard_index: usize,
    submit_permits: Arc<Semaphore>,
}

impl LedgerService {
    pub fn new(api: Arc<ApiState>, shard_index: usize) -> Self {
        Self {
            api,
            shard_index,
            submit_permits: Semaphore::new(MAX_SUBMIT_STREAMS).into(),
        }
    }

    fn filter_result<T>(
        &self,
        method: &str,
        mut result: Result<T, Status>,
        apply_filter: impl FnOnce(&dyn ApiFilter, &mut Result<T, Status>),
    ) -> Result<Response<T>, Status> {
        if let Some(filter) = &self.api.filter {
            apply_filter(&**filter, &mut result);
        }
        let code = result
            .as_ref()
            .map_or_else(Status::code, |_| tonic::Code::Ok);
        self.api.context.metrics.count_call(method, code);
        result.map(Response::new)
    }
}

#[tonic::async_trait]
impl Ledger for LedgerService {
    type SubmitStream = SubmitStream;
    type ReadLogStream = BoxStream<'static, Result<proto::ReadLogResponse, Status>>;

    async fn submit(
        &self,
        request: Request<Streaming<proto::SubmitRequest>>,
    ) -> Result<Response<SubmitStream>, Status> {
        let describe_limit = |_| {
            Status::resource_exhausted(format!(
                "the connection already has {MAX_SUBMIT_STREAMS} Submit streams"
            ))
        };
        let permit = self
            .submit_permits
            .clone()
            .try_acquire_owned()
            .map_err(describe_limit)?;
        let certificate_group = match request.metadata().get_bin(proto::CERTIFICATE_GROUP_KEY) {
            None => Arc::default(),
            Some(value) => {
                let id = value
                    .to_bytes()
                    .ok()
                    .and_then(|bytes| bytes[..].try_into().ok());
                let describe_error = || {
                    Status::invalid_argument(format!(
                        "{} must have 16 bytes",
                        proto::CERTIFICATE_GROUP_KEY
                    ))
                };
                self.api
                    .certificate_groups
                    .join_group(id.ok_or_else(describe_error)?)
            }
        };
        let session = Session::new(
            self.shard_index,
            certificate_group,
            self.api.admission.totals.clone(),
        );
        Ok(Response::new(SubmitStream::new(
            self.api.clone(),
            session,
            request.into_inner(),
            permit,
        )))
    }

    async fn get_certificate(
        &self,
        request: Request<proto::GetCertificateRequest>,
    ) -> Result<Response<proto::GetCertificateResponse>, Status> {
        let (kind, height) = (request.get_ref().kind(), request.get_ref().height);
        let read_certificate = move |api: &ApiState| {
            Ok(match kind {
                proto::CertificateKind::Commit => {
                    let block = api.get_block(height).map_err(to_unavailable)?;
                    block
                        .and_then(|block| block.certificate)
                        .map(|certificate| encode(&certificate))
                }
                proto::CertificateKind::Result => {
                    let results = api.settlements.get_block(height).map_err(to_unavailable)?;
                    results.map(|results| encode(results.get_certificate()))
                }
                proto::CertificateKind::Unspecified => {
                    return Err(Status::invalid_argument("kind is not set"));
                }
            })
        };
        let certificate = run_blocking(&self.api, read_certificate).await?;
        let certificate = certificate.ok_or_else(|| {
            Status::not_found(format!("no {kind:?} certificate at height {height}"))
        })?;
        Ok(Response::new(proto::GetCertificateResponse {
            certificate: certificate.into(),
        }))
    }

    async fn get_settlement(
        &self,
        request: Request<proto::GetSettlementRequest>,
    ) -> Result<Response<proto::GetSettlementResponse>, Status> {
        let request = request.into_inner();
        let result =
            find_settlement(&self.api, &request)
                .await
                .map(|result| proto::GetSettlementResponse {
                    result: Some(result),
                });
        self.filter_result("GetSettlement", result, |filter, result| {
            filter.filter_settlement(&request, result)
        })
    }

    async fn get_account(
        &self,
        request: Request<proto::GetAccountRequest>,
    ) -> Result<Response<proto::GetAccountResponse>, Status> {
        let request = request.into_inner();
        let result =
            find_account(&self.api, &request)
                .await
                .map(|result| proto::GetAccountResponse {
                    result: Some(result),
                });
        self.filter_result("GetAccount", result, |filter, result| {
            filter.filter_account(&request, result)
        })
    }

    async fn get_head(
        &self,
        request: Request<proto::GetHeadRequest>,
    ) -> Result<Response<proto::GetHeadResponse>, Status> {
        let recent_blocks = &self.api.recent_blocks;
        let minimum_height = request.get_ref().minimum_height.max(1);
        let result = wait_for_height(
            recent_blocks.subscribe_head_height(),
            minimum_height,
            "finalized",
        )
        .await
        .map(|_| {
            let head = recent_blocks.get_head().expect("the height is at least 1");
            proto::GetHeadResponse {
                certificate: encode(&head.certificate.expect("a head is certified")).into(),
                block: encode(&head.header.get_summary()).into(),
            }
        });
        self.filter_result("GetHead", result, |filter, result| {
            filter.filter_head(result)
        })
    }

    async fn read_log(
        &self,
        request: Request<proto::ReadLogRequest>,
    ) -> Result<Response<Self::ReadLogStream>, Status> {
        log_stream::open_stream(self.api.clone(), request.into_inner()).map(Response::new)
    }

    async fn get_status(
        &self,
        _request: Request<proto::GetStatusRequest>,
    ) -> Result<Response<proto::GetStatusResponse>, Status> {
        let api = &self.api;
        Ok(Response::new(proto::GetStatusResponse {
            chain_id: Bytes::copy_from_slice(&api.context.committee.get_chain_id().0),
            finalized_height: api.recent_blocks.get_head_height(),
            stored_height: api.context.log.get_assembled_height(),
            settled_height: api.settlements.get_certified_height(),
            expected_delay_ms: api.get_expected_delay_ms(),
            refusal: api.admission.get_refusal(),
        }))
    }
}

async fn find_settlement(
    api: &Arc<ApiState>,
    request: &proto::GetSettlementRequest,
) -> Result<proto::get_settlement_response::Result, Status> {
    use proto::get_settlement_response::Result::{Absence, Settlement};
    let claim = request.parse_claim().map_err(Status::invalid_argument)?;
    let look_up = move |api: &ApiState| {
        // The height is read first, so that the lookup covers at least the blocks up to it.
        let height = api.settlements.get_certified_height();
        if let Some(receipt) = api
            .settlements
            .find_settlement(&claim)
            .map_err(to_unavailable)?
        {
            return Ok(Settlement(encode_settlement(&receipt)));
        }
        build_absence(api, height).map(Absence)
    };
    match run_blocking(api, look_up.clone()).await? {
        Absence(absence) if absence.height < request.minimum_height => {
            wait_for_height(
                api.settlements.subscribe_height(),
                request.minimum_height,
                "settled",
            )
            .await?;
            run_blocking(api, look_up).await
        }
        result => Ok(result),
    }
}

async fn find_account(
    api: &Arc<ApiState>,
    request: &proto::GetAccountRequest,
) -> Result<proto::get_account_response::Result, Status> {
    use proto::get_account_response::Result::{Absence, Proof};
    let (name, height) = (parse_account(&request.name)?, request.minimum_height);
    let proof = timeout(
        HEIGHT_TIMEOUT,
        api.settlements
            .prove_account(name, height, request.with_sequences),
    )
    .await;
    let describe_timeout = |_| {
        Status::unavailable(format!(
            "no certified state at minimum_height {height} or above within {HEIGHT_TIMEOUT:?}"
        ))
    };
    Ok(
        match proof.map_err(describe_timeout)?.map_err(to_unavailable)? {
            Some(proof) => Proof(encode(&proof).into()),
            None => Absence(run_blocking(api, move |api| build_absence(api, height)).await?),
        },
    )
}

/// May read the disk.
fn build_absence(api: &ApiState, height: u64) -> Result<proto::Absence, Status> {
    let block = api.get_block(height).map_err(to_unavailable)?;
    Ok(proto::Absence {
        height,
        timestamp_ms: block.map_or(0, |block| block.header.timestamp_ms),
    })
}

fn parse_account(name: &str) -> Result<AccountId, Status> {
    name.parse()
        .map_err(|error: vatrena_types::NameError| Status::invalid_argument(error.to_string()))
}

/// Returns the height once it is at least `minimum_height`.
async fn wait_for_height(
    mut receiver: watch::Receiver<u64>,
    minimum_height: u64,
    height_name: &str,
) -> Result<u64, Status> {
    _ = timeout(
        HEIGHT_TIMEOUT,
        receiver.wait_for(|height| *height >= minimum_height),
    )
    .await;
    let height = *receiver.borrow();
    let describe_error = || {
        Status::unavailable(format!(
            "the {height_name} height is {height}, below minimum_height {minimum_height}"
        ))
    };
    (height >= minimum_height)
        .then_some(height)
        .ok_or_else(describe_error)
}

/// Runs a read that may block on the disk outside of the shard's thread.
pub(crate) async fn run_blocking<T: Send + 'static>(
    api: &Arc<ApiState>,
    read: impl FnOnce(&ApiState) -> Result<T, Status> + Send + 'static,
) -> Result<T, Status> {
    let api = api.clone();
    tokio::task::spawn_blocking(move || read(&api))
        .await
        .map_err(to_unavailable)?
}

pub(crate) fn to_unavailable(error: impl Display) -> Status {
    Status::unavailable(error.to_string())
}
