//! The sum of many multiples of points, by Pippenger's algorithm with windows of 8 bits.
//!
//! The SIMD lanes hold consecutive windows of *one* point. So the lanes never write to the same bucket, and each
//! window needs only one array of buckets. With eight lanes, a scalar of 128 bits costs two vector additions.

use crate::{
    curve::{IDENTITY, Point},
    field::Field,
    scalar::{DIGIT_BIAS, MAX_DIGIT_MAGNITUDE},
    vector::{MAX_LANE_COUNT, Row, Vector, unroll},
};

const WINDOW_BITS: usize = 8;
const WINDOW_COUNT: usize = 32;
/// One for each magnitude of a digit. Bucket 0 absorbs the digits that are zero, and is never read.
const BUCKET_COUNT: usize = MAX_DIGIT_MAGNITUDE + 1;

/// Rows of [`PreparedPoints`](crate::curve::PreparedPoints), and the digits of one scalar for each.
pub struct Terms<'a> {
    rows: &'a [Row],
    digits: &'a [u8],
    digit_count: usize,
}

impl<'a> Terms<'a> {
    pub fn new<const DIGIT_COUNT: usize>(
        rows: &'a [Row],
        scalars: &'a [[u8; DIGIT_COUNT]],
    ) -> Self {
        const { assert!(DIGIT_COUNT <= WINDOW_COUNT && DIGIT_COUNT.is_multiple_of(MAX_LANE_COUNT)) };
        assert_eq!(rows.len(), scalars.len(), "each point needs one scalar");
        Self {
            rows,
            digits: scalars.as_flattened(),
            digit_count: DIGIT_COUNT,
        }
    }
}

/// Returns the sum of all terms, in every lane.
#[inline(always)]
pub fn sum_terms<F: Field>(groups: &[Terms<'_>]) -> Point<F> {
    let lane_count = F::Vector::LANE_COUNT;
    let mut buckets = Vec::new();
    let mut window_sums = [IDENTITY; WINDOW_COUNT];
    for first_window in (0..WINDOW_COUNT).step_by(lane_count) {
        buckets.clear();
        buckets.resize(lane_count * BUCKET_COUNT, IDENTITY);
        for terms in groups {
            if first_window < terms.digit_count {
                add_to_buckets::<F>(&mut buckets, terms, first_window);
            }
        }
        let indexes = unroll!(lane in 0..8 => first_window + lane);
        sum_buckets::<F>(&buckets).store_rows(&mut window_sums, &indexes);
    }
    let mut total = Point::<F>::create_identity();
    for window in (0..WINDOW_COUNT).rev() {
        total = double_point(total, WINDOW_BITS);
        total = total.add_point(Point::load_rows(&window_sums, &[window; MAX_LANE_COUNT]));
    }
    total
}

/// Returns `point` times 2^`doubling_count`.
#[inline(always)]
pub fn double_point<F: Field>(mut point: Point<F>, doubling_count: usize) -> Point<F> {
    for _ in 0..std::hint::black_box(doubling_count) {
        point = point.add_point(point);
    }
    point
}

/// Lane k adds each point, with the sign of its digit in window `first_window + k`, to the bucket of that magnitude.
#[inline(always)]
fn add_to_buckets<F: Field>(buckets: &mut [Row], terms: &Terms<'_>, first_window: usize) {
    for (row, digits) in (terms.rows.iter()).zip(terms.digits.chunks_exact(terms.digit_count)) {
        let digits = &digits[first_window..][..F::Vector::LANE_COUNT];
        let mut indexes = [0; MAX_LANE_COUNT];
        for (lane, digit) in digits.iter().enumerate() {
            indexes[lane] = lane * BUCKET_COUNT + usize::from(digit.abs_diff(DIGIT_BIAS));
        }
        let is_negated = F::Vector::find_bytes_below(digits, DIGIT_BIAS);
        let sum = Point::<F>::load_rows(buckets, &indexes).add_prepared_point(row, is_negated);
        sum.store_rows(buckets, &indexes);
    }
}

/// Returns the sum of each lane's buckets, weighted with their magnitudes.
#[inline(always)]
fn sum_buckets<F: Field>(buckets: &[Row]) -> Point<F> {
    let mut running_sum = Point::create_identity();
    let mut weighted_sum = running_sum;
    for magnitude in (1..BUCKET_COUNT).rev() {
        let indexes = unroll!(lane in 0..8 => lane * BUCKET_COUNT + magnitude);
        running_sum = running_sum.add_point(Point::load_rows(buckets, &indexes));
        weighted_sum = weighted_sum.add_point(running_sum);
    }
    weighted_sum
}
