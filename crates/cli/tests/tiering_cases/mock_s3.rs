//! An S3 server with one bucket in memory, whose reads a test can block.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, Weak};

use axum::extract::{DefaultBodyLimit, Path, Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Router, routing::get};
use bytes::Bytes;
use tokio::{net::TcpListener, runtime::Runtime, sync::watch};

#[derive(Default)]
struct Bucket {
    objects: Mutex<BTreeMap<String, Bytes>>,
    blocked_names: watch::Sender<BTreeSet<String>>,
    /// By request id. A handler has the only strong reference, and is dropped when its connection closes.
    blocked_requests: Mutex<Vec<Weak<()>>>,
}

pub struct MockS3 {
    pub endpoint: String,
    bucket: Arc<Bucket>,
    _runtime: Runtime,
}

impl MockS3 {
    pub fn start_server() -> Self {
        let (runtime, bucket) = (Runtime::new().unwrap(), Arc::<Bucket>::default());
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let object_routes = get(read_object).put(write_object).delete(delete_object);
        let router = Router::new()
            .route("/ledger", get(list_objects))
            .route("/ledger/{*name}", object_routes)
            .layer(DefaultBodyLimit::disable())
            .with_state(bucket.clone());
        runtime.spawn(axum::serve(listener, router).into_future());
        Self {
            endpoint,
            bucket,
            _runtime: runtime,
        }
    }

    /// Blocks the reads of the sealed segments that exist now.
    pub fn block_segment_reads(&self) {
        let objects = self.bucket.objects.lock().unwrap();
        let names = objects.keys().filter(|name| name.ends_with(".segment"));
        (self.bucket.blocked_names).send_replace(names.cloned().collect());
    }

    pub fn unblock_reads(&self) {
        self.bucket.blocked_names.send_replace(BTreeSet::new());
    }

    /// Omits the requests that the client has canceled.
    pub fn list_blocked_request_ids(&self) -> BTreeSet<usize> {
        let requests = self.bucket.blocked_requests.lock().unwrap();
        let ids = (0..requests.len()).filter(|&id| requests[id].strong_count() > 0);
        ids.collect()
    }
}

async fn read_object(
    State(bucket): State<Arc<Bucket>>,
    Path(name): Path<String>,
    headers: HeaderMap,
) -> Response {
    let mut blocked_names = bucket.blocked_names.subscribe();
    if blocked_names.borrow().contains(&name) {
        let request = Arc::new(());
        (bucket.blocked_requests.lock().unwrap()).push(Arc::downgrade(&request));
        _ = blocked_names.wait_for(|names| !names.contains(&name)).await;
    }
    let Some(object) = bucket.objects.lock().unwrap().get(&name).cloned() else {
        return StatusCode::NOT_FOUND.into_response();
    };
    let Some(range) = headers.get(header::RANGE) else {
        return object.into_response();
    };
    let range = range.to_str().unwrap().strip_prefix("bytes=").unwrap();
    let offsets = <[_; 2]>::from(range.split_once('-').unwrap());
    let [first, last] = offsets.map(|offset| offset.parse::<usize>().unwrap());
    if first >= object.len() {
        return StatusCode::RANGE_NOT_SATISFIABLE.into_response();
    }
    let last = last.min(object.len() - 1);
    let content_range = format!("bytes {first}-{last}/{}", object.len());
    let headers = [(header::CONTENT_RANGE, content_range)];
    let body = object.slice(first..=last);
    (StatusCode::PARTIAL_CONTENT, headers, body).into_response()
}

async fn write_object(
    State(bucket): State<Arc<Bucket>>,
    Path(name): Path<String>,
    headers: HeaderMap,
    contents: Bytes,
) -> Response {
    let mut objects = bucket.objects.lock().unwrap();
    if headers.contains_key(header::IF_NONE_MATCH) && objects.contains_key(&name) {
        return StatusCode::PRECONDITION_FAILED.into_response();
    }
    objects.insert(name, contents);
    [(header::ETAG, "\"1\"")].into_response()
}

async fn delete_object(State(bucket): State<Arc<Bucket>>, Path(name): Path<String>) {
    bucket.objects.lock().unwrap().remove(&name);
}

async fn list_objects(
    State(bucket): State<Arc<Bucket>>,
    Query(query): Query<BTreeMap<String, String>>,
) -> String {
    let [prefix, start_after] =
        ["prefix", "start-after"].map(|key| query.get(key).cloned().unwrap_or_default());
    let mut entries = String::new();
    for (name, object) in bucket.objects.lock().unwrap().iter() {
        if name.starts_with(&prefix) && *name > start_after {
            entries += &format!(
                "<Contents><Key>{name}</Key><Size>{}</Size><LastModified>2020-01-01T00:00:00Z</LastModified></Contents>",
                object.len()
            );
        }
    }
    format!("<ListBucketResult>{entries}</ListBucketResult>")
}
