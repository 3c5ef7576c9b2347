//! Points of the curve -x^2 + y^2 = 1 + d x^2 y^2, one per SIMD lane.
//!
//! The addition is that of Hisil, Wong, Carter and Dawson (2008), in extended coordinates. It is complete on this
//! curve, so it also doubles, and has no exception for the identity or for points of small order.

use std::hint::black_box;

use crate::{
    field::{Element, Field, ONE, ZERO, negate_element, parse_element, reduce_element},
    scalar::read_words,
    vector::{Lanes, MAX_LANE_COUNT, Row, Vector, unroll},
};

/// The y coordinate in 255 bits, which may exceed p, and then the parity of x.
pub type Encoding = [u8; 32];

/// -121665 / 121666.
const CURVE_D: Element = parse_element([
    0x75eb4dca135978a3,
    0x00700a4d4141d8ab,
    0x8cc740797779e898,
    0x52036cee2b6ffe73,
]);
const SQRT_MINUS_ONE: Element = parse_element([
    0xc4ee1b274a0ea0b0,
    0x2f431806ad2fe478,
    0x2b4d00993dfbd7a7,
    0x2b8324804fc1df0b,
]);

/// The identity as a stored [`Point`].
pub const IDENTITY: Row = Row::new([ZERO, ONE, ONE, ZERO]);

/// The affine point (x / z, y / z), with t = xy / z.
#[derive(Clone, Copy)]
pub struct Point<F> {
    x: F,
    y: F,
    z: F,
    t: F,
}

/// Decompressed points. Each row has y + x, y - x, 2dxy and -2dxy, so that a negation only exchanges them.
pub struct PreparedPoints {
    pub rows: Vec<Row>,
}

impl<F: Field> Point<F> {
    #[inline(always)]
    pub fn load_rows(rows: &[Row], indexes: &Lanes<usize>) -> Self {
        let [x, y, z, t] = F::load_rows(rows, indexes);
        Self { x, y, z, t }
    }

    #[inline(always)]
    pub fn store_rows(self, rows: &mut [Row], indexes: &Lanes<usize>) {
        F::store_rows([self.x, self.y, self.z, self.t], rows, indexes);
    }

    #[inline(always)]
    pub fn create_identity() -> Self {
        Self::load_rows(&[IDENTITY], &[0; MAX_LANE_COUNT])
    }

    /// Returns whether the first lane is the identity.
    #[inline(always)]
    pub fn is_identity(self) -> bool {
        let coordinates = [self.x, self.y, self.z];
        let [x, y, z] =
            unroll!(index in 0..3 => reduce_element(coordinates[index].store_elements()[0]));
        x == ZERO && y == z && z != ZERO
    }

    #[inline(always)]
    pub fn add_point(self, other: Self) -> Self {
        let d = F::broadcast_element(&CURVE_D);
        self.add_with_factors(
            other.y.add_element(other.x),
            other.y.subtract_element(other.x),
            other.t.multiply_element(d.add_element(d)),
            self.z.multiply_element(other.z),
        )
    }

    /// Adds one row of [`PreparedPoints`] to every lane. The lanes of `is_negated` subtract it instead.
    #[inline(always)]
    pub fn add_prepared_point(self, row: &Row, is_negated: <F::Vector as Vector>::Mask) -> Self {
        let [sum, difference, scaled, negated] = unroll!(index in 0..4 => row.get_element(index));
        self.add_with_factors(
            F::select_element(is_negated, difference, sum),
            F::select_element(is_negated, sum, difference),
            F::select_element(is_negated, negated, scaled),
            self.z,
        )
    }

    /// The arguments are y + x, y - x and 2dt of the other point, and the product of both z coordinates.
    /// The single letters are those of the paper.
    #[inline(always)]
    fn add_with_factors(self, sum: F, difference: F, scaled_t: F, z_product: F) -> Self {
        let a = self.y.subtract_element(self.x).multiply_element(difference);
        let b = self.y.add_element(self.x).multiply_element(sum);
        let c = self.t.multiply_element(scaled_t);
        let d = z_product.add_element(z_product);
        let (e, f) = (b.subtract_element(a), d.subtract_element(c));
        let (g, h) = (d.add_element(c), b.add_element(a));
        // `f` has the largest limbs, so it must be the left factor.
        Self {
            x: f.multiply_element(e),
            y: g.multiply_element(h),
            z: f.multiply_element(g),
            t: e.multiply_element(h),
        }
    }
}

impl PreparedPoints {
    /// Returns `None` if an encoding is not that of a point.
    ///
    /// Only [`prepare_rows`] decides that, with the curve equation. So a wrong square root cannot admit a wrong point.
    #[inline(always)]
    pub fn decompress_encodings<F: Field>(encodings: &[&Encoding]) -> Option<Self> {
        let lane_count = F::Vector::LANE_COUNT;
        let mut rows = vec![IDENTITY; encodings.len().next_multiple_of(2 * lane_count)];
        let row_chunks = rows.chunks_exact_mut(2 * lane_count);
        for (encodings, rows) in encodings.chunks(2 * lane_count).zip(row_chunks) {
            // An unused lane has the identity.
            let mut ys = [[ONE; MAX_LANE_COUNT]; 2];
            let mut parities = [[0; MAX_LANE_COUNT]; 2];
            for (index, encoding) in encodings.iter().enumerate() {
                let (half, lane) = (index / lane_count, index % lane_count);
                ys[half][lane] = parse_element(read_words(*encoding));
                parities[half][lane] = u64::from(encoding[31] >> 7);
            }
            let ys = unroll!(half in 0..2 => F::load_elements(&ys[half]));
            let mut roots = compute_x_roots(ys);
            for (half, rows) in rows.chunks_exact_mut(lane_count).enumerate() {
                for (x, parity) in roots[half][..lane_count].iter_mut().zip(parities[half]) {
                    // Zero is its own negation, so it has either parity, as ZIP-215 requires.
                    if x[0] & 1 != parity {
                        *x = negate_element(*x);
                    }
                }
                if !prepare_rows(F::load_elements(&roots[half]), ys[half], rows) {
                    return None;
                }
            }
        }
        rows.truncate(encodings.len());
        Some(Self { rows })
    }
}

/// Returns a reduced square root of u / v = (y^2 - 1) / (d y^2 + 1) for each y that has one, and any value otherwise.
/// Two vectors at a time hide the latency of the carries.
#[inline(always)]
fn compute_x_roots<F: Field>(ys: [F; 2]) -> [Lanes<Element>; 2] {
    let (one, d) = (F::broadcast_element(&ONE), F::broadcast_element(&CURVE_D));
    let (mut u, mut v, mut products) = (ys, ys, ys);
    for half in 0..2 {
        let y_squared = ys[half].square_element();
        u[half] = y_squared.subtract_element(one).propagate_carries();
        v[half] = y_squared.multiply_element(d).add_element(one);
        products[half] = u[half].multiply_element(v[half]);
    }
    let powers = raise_to_root_exponent(products);
    let mut roots = [[ZERO; MAX_LANE_COUNT]; 2];
    for half in 0..2 {
        // If u / v is a square, then the square of `candidate` is u / v or -u / v.
        let candidate = powers[half].multiply_element(u[half]);
        let rotated = candidate.multiply_element(F::broadcast_element(&SQRT_MINUS_ONE));
        let product = candidate.square_element().multiply_element(v[half]);
        let residuals = product.subtract_element(u[half]).propagate_carries();
        let residuals = residuals.store_elements();
        let choices = [candidate.store_elements(), rotated.store_elements()];
        for lane in 0..F::Vector::LANE_COUNT {
            let needs_rotation = reduce_element(residuals[lane]) != ZERO;
            roots[half][lane] = reduce_element(choices[usize::from(needs_rotation)][lane]);
        }
    }
    roots
}

/// Raises both values to (p - 5) / 8 = 2^252 - 3.
#[inline(always)]
fn raise_to_root_exponent<F: Field>(bases: [F; 2]) -> [F; 2] {
    // A step `(source, count, factor)` appends `chain[source]^(2^count) * chain[factor]`. Before the last one, the
    // exponents are 2^n - 1 for n = 1, 2, 3, 5, 10, 20, 25, 50, 100, 200 and 250.
    const STEPS: [(usize, usize, usize); 11] = [
        (0, 1, 0),
        (1, 1, 0),
        (2, 2, 1),
        (3, 5, 3),
        (4, 10, 4),
        (5, 5, 3),
        (6, 25, 6),
        (7, 50, 7),
        (8, 100, 8),
        (9, 50, 7),
        (10, 2, 0),
    ];
    let mut chain = [bases; STEPS.len() + 1];
    // Unrolled, this loop would not fit the instruction cache.
    for (index, &(source, square_count, factor)) in black_box(&STEPS).iter().enumerate() {
        let mut powers = chain[source];
        for _ in 0..square_count {
            powers = unroll!(half in 0..2 => powers[half].square_element());
        }
        chain[index + 1] =
            unroll!(half in 0..2 => powers[half].multiply_element(chain[factor][half]));
    }
    chain[STEPS.len()]
}

/// Writes one row of [`PreparedPoints`] per lane. Returns whether every (x, y) is on the curve.
#[inline(always)]
fn prepare_rows<F: Field>(x: F, y: F, rows: &mut [Row]) -> bool {
    let sum = y.add_element(x).propagate_carries();
    let difference = y.subtract_element(x).propagate_carries();
    let xy = x.multiply_element(y);
    let dxy = xy.multiply_element(F::broadcast_element(&CURVE_D));
    let scaled = dxy.add_element(dxy).propagate_carries();
    let negated = F::broadcast_element(&ZERO).subtract_element(scaled);
    let elements = [sum, difference, scaled, negated.propagate_carries()];
    F::store_rows(elements, rows, &unroll!(lane in 0..8 => lane));

    // y^2 - x^2 - d x^2 y^2 must be 1.
    let squares = sum.multiply_element(difference);
    let results = squares.subtract_element(dxy.multiply_element(xy));
    let results = results.propagate_carries().store_elements();
    (results[..F::Vector::LANE_COUNT].iter()).all(|&result| reduce_element(result) == ONE)
}
