package admin

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/serving/budget"
)

const (
	// A long body waits this long for room, and again for its turn.
	bodyPatience = time.Second
	// Decoding JSON takes about decodeByteCost for each byte, and decodeObjectCost for each object.
	decodeByteCost, decodeObjectCost = 30 * time.Nanosecond, 2 * time.Microsecond
	// The price of any call includes freeDecoding.
	freeDecoding = 100 * time.Microsecond
)

// sizedBodies has a long body admitted by the budget, and any that is dear to decode paid for first.
func sizedBodies(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		client := budget.ClientOf(r.Context())
		if client == nil {
			next.ServeHTTP(w, r)
			return
		}
		// A chunked body has no stated length.
		body, err := io.ReadAll(io.LimitReader(r.Body, budget.SmallRequestBytes))
		if err == nil && len(body) == budget.SmallRequestBytes {
			length := region.MaxMessageBytes
			if r.ContentLength > 0 {
				length = int(min(r.ContentLength, region.MaxMessageBytes))
			}
			// The decoder keeps two more copies.
			release, refused := client.Admit(r.Context(), 3*length, time.Now().Add(bodyPatience))
			if refused != nil {
				http.Error(w, refused.Error(), http.StatusTooManyRequests)
				return
			}
			defer release()
			body, err = io.ReadAll(io.MultiReader(bytes.NewReader(body), r.Body))
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		// Keys are in base64, so each brace is an object, and only a lookup or a query of sizes has many.
		queries := bytes.Count(body, []byte("{")) - 1
		cost := time.Duration(len(body))*decodeByteCost + time.Duration(min(queries, region.MaxBatch))*decodeObjectCost
		if cost > freeDecoding {
			job := &budget.Job{Large: len(body) >= budget.SmallRequestBytes, Outside: cost}
			if err := client.Do(r.Context(), job, time.Now().Add(bodyPatience)); err != nil {
				http.Error(w, err.Error(), http.StatusTooManyRequests)
				return
			}
			r = r.WithContext(budget.Paid(r.Context()))
		}
		if queries > region.MaxBatch {
			http.Error(w, fmt.Sprintf("invalid: %d queries are past the limit of %d", queries, region.MaxBatch), http.StatusBadRequest)
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		next.ServeHTTP(w, r)
	})
}
