package telemetry

import (
	"context"
	"os"
	"strings"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"sluice/api"
)

// flushTimeout is how long a gateway that stops waits for its collector.
const flushTimeout = 3 * time.Second

// Export sends spans by OTLP over HTTP, if OpenTelemetry's usual environment variables
// name an endpoint. Call it before any attempt begins. A slow collector loses spans, and delays nobody.
func (r *Recorder) Export(ctx context.Context) (stop func(), err error) {
	// Traces show where one workflow waited. They are off because they need a collector, so name one if you run one. Neither their gain
	// nor their cost was measured, and they have no journal entry; journal/watching.md has the metrics.
	if os.Getenv("OTEL_EXPORTER_OTLP_ENDPOINT")+os.Getenv("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT") == "" {
		return func() {}, nil
	}
	service, err := resource.New(ctx, resource.WithAttributes(attribute.String("service.name", "sluice")), resource.WithHost(), resource.WithFromEnv())
	if err != nil {
		return nil, err
	}
	exporter, err := otlptracehttp.New(ctx)
	if err != nil {
		return nil, err
	}
	provider := sdktrace.NewTracerProvider(sdktrace.WithBatcher(exporter), sdktrace.WithResource(service))
	r.tracer = provider.Tracer("sluice")
	return func() {
		ctx, cancel := context.WithTimeout(context.Background(), flushTimeout)
		defer cancel()
		_ = provider.Shutdown(ctx) // what is left is lost
	}, nil
}

// continued returns the agent's span, or nil unless there is one that it has sampled and somewhere to export to.
func (r *Recorder) continued(traceparent string) context.Context {
	if r.tracer == nil || traceparent == "" {
		return nil
	}
	ctx := propagation.TraceContext{}.Extract(context.Background(), propagation.MapCarrier{"traceparent": traceparent})
	if !trace.SpanContextFromContext(ctx).IsSampled() {
		return nil
	}
	return ctx
}

// span exports an event as a child of the agent's span. There is no span for the
// whole attempt, since that may move to another gateway.
func (t *Attempt) span(e *event) {
	shown, end := t.recorder.describe(e, e.at), t.recorder.started.Add(e.at)
	attributes := []attribute.KeyValue{attribute.String("sluice.workflow", t.workflow), attribute.Int64("sluice.attempt", int64(t.attempt))}
	for key, value := range map[string]string{"sluice.tier": shown.Tier, "sluice.resource": shown.Resource, "sluice.result": shown.Result} {
		if value != "" {
			attributes = append(attributes, attribute.String(key, value))
		}
	}
	if shown.ServiceUs > 0 {
		attributes = append(attributes, attribute.Int64("sluice.service_us", shown.ServiceUs))
	}
	_, span := t.recorder.tracer.Start(t.parent, strings.TrimSpace("sluice."+strings.ToLower(shown.Kind.String())+" "+shown.Name),
		trace.WithSpanKind(trace.SpanKindServer), trace.WithAttributes(attributes...),
		trace.WithTimestamp(end.Add(-time.Duration(shown.TookUs)*time.Microsecond)))
	if shown.Kind == api.Event_ABORT {
		span.SetStatus(codes.Error, shown.Result)
	}
	span.End(trace.WithTimestamp(end))
}
