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
	// decodeByteCost is about how long a byte of JSON takes to decode.
	decodeByteCost = 30 * time.Nanosecond
)

// sizedBodies has a long body admitted by the budget, and paid for, before it is decoded.
func sizedBodies(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A chunked body has no stated length.
		head, _ := io.ReadAll(io.LimitReader(r.Body, budget.SmallRequestBytes)) // An error recurs in the next read.
		r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(head), r.Body))
		client := budget.ClientOf(r.Context())
		if client == nil || len(head) < budget.SmallRequestBytes {
			next.ServeHTTP(w, r)
			return
		}
		length := region.MaxMessageBytes
		if r.ContentLength > 0 {
			length = int(min(r.ContentLength, region.MaxMessageBytes))
		}
		// The decoder keeps two more copies.
		release, err := client.Admit(r.Context(), 3*length, time.Now().Add(bodyPatience))
		if err != nil {
			http.Error(w, err.Error(), http.StatusTooManyRequests)
			return
		}
		defer release()
		body, err := io.ReadAll(r.Body)
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		err = client.Do(r.Context(), &budget.Job{Large: true, Outside: time.Duration(len(body)) * decodeByteCost}, time.Now().Add(bodyPatience))
		if err != nil {
			http.Error(w, err.Error(), http.StatusTooManyRequests)
			return
		}
		// Keys are in base64, so each brace is an object, and only a lookup or a query of sizes has many.
		queries := bytes.Count(body, []byte("{")) - 1
		if queries > region.MaxBatch {
			http.Error(w, fmt.Sprintf("invalid: %d queries are past the limit of %d", queries, region.MaxBatch), http.StatusBadRequest)
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		next.ServeHTTP(w, r)
	})
}
